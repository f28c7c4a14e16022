package health

// ResampleDisks exports resampleDisks to the tests.
var ResampleDisks = resampleDisks

// ObserveProcesses exports observeProcesses to the tests.
var ObserveProcesses = (*Observer).observeProcesses
