package group

// WithWitness is the size of a group that has a witness: a voter that keeps no entries and no state, only how far the log has come.
const WithWitness = 6

// Witness takes a group's desired voters, and returns the one that should be its witness, or none. It is the last of six.
func Witness(desired []string) string {
	if len(desired) != WithWitness {
		return ""
	}
	return desired[WithWitness-1]
}

// Full returns the others, which keep the state.
func Full(desired []string) []string {
	if len(desired) != WithWitness {
		return desired
	}
	return desired[: WithWitness-1 : WithWitness-1]
}
