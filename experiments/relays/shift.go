package relays

// Outwait follows a change of the voters. Acknowledgements made under one set of voters are no
// promise about another, so the new set must outwait them for a full TTL.
func (v *Voter) Outwait() {
	for _, t := range v.order {
		v.allow(t, 0)
	}
}
