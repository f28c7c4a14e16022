package health

// ResampleDisks exports resampleDisks to the tests.
var ResampleDisks = resampleDisks
