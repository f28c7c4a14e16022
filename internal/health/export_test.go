package health

// ResampleDisks exports resampleDisks to the tests.
var ResampleDisks = resampleDisks

// NewProcessObserver exports newProcessObserver to the tests.
var NewProcessObserver = (*Observer).newProcessObserver

// ConfirmNetworkFaults exports confirmNetworkFaults to the tests.
var ConfirmNetworkFaults = confirmNetworkFaults

// ReadChannels exports readChannels to the tests.
var ReadChannels = readChannels
