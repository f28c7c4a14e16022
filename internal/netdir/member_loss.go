package netdir

// LossPath is the path on a replica's API address at which OperatorTool posts a LossDeclaration as JSON.
const LossPath = "/lost-members"

// LossDeclaration tells a replica of members whose machines are permanently lost. It holds until the replica restarts,
// a revision replaces those members, or they return.
type LossDeclaration struct {
	// Generations maps the name of each such member to the generation of its record.
	Generations map[string]uint32 `json:"generations"`
	// IsExcludedByAll is set once every other member has confirmed the declaration without this field.
	IsExcludedByAll bool `json:"excluded_by_all,omitempty"`
}
