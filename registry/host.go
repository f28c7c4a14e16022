package registry

// LocalHost is the Process.Host of every process of a network that has no hosts file.
const LocalHost = "local"
