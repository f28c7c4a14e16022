package statemachine

// IsDeferred reports whether t is at least FirstDeferredTopic.
func (t Topic) IsDeferred() bool { return t >= FirstDeferredTopic }
