package protocol

// GetFinalStore returns store without the transactions that are admitted but not final. A leader may show a
// record that those have written for a moment after a final delivery has changed it.
func GetFinalStore(store Store) Store {
	if speculative, ok := store.(interface{ GetBase() Store }); ok {
		return speculative.GetBase()
	}
	return store
}
