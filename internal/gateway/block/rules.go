package block

// StateVersion is the format version of state and of every key, value and queue record.
const StateVersion = 2

// StateVersionV1 is the format of the state under rules version 1.
//
// Replicas save their state at different heights, so after an upgrade some replay blocks that others have
// applied and signed with the previous release. Such a block must give the same checkpoint, responses, events
// and digest as it did then. The state therefore keeps format 1 until the first block of this release, which
// has the same height on every replica. test/compatibility checks this against recorded logs.
const StateVersionV1 = 1

// HasRulesV1 reports whether rules version 1 apply to the current block. Only Apply needs to ask.
func (c *Context) HasRulesV1() bool { return c.Version == StateVersionV1 }

// HasRulesV3 reports whether rules version 3 apply to the current block. A revision activates them, from the block
// after its own, so a replay switches at the same height. A change to what a block computes, even to an error's
// text, must depend on such a test.
func (c *Context) HasRulesV3() bool { return c.Ledger.HasRulesV3() }

// HasRulesV4 is HasRulesV3 for rules version 4.
func (c *Context) HasRulesV4() bool { return c.Ledger.HasRulesV4() }

// HasRulesV5 is HasRulesV3 for rules version 5.
func (c *Context) HasRulesV5() bool { return c.Ledger.HasRulesV5() }
