// Package manual runs the commands of the README and the manual, and checks their flags.
package manual
