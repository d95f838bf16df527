package liveness

// Outwait follows the change of the voters at a log index. Acknowledgements made under one set of voters are no
// promise about another, so the new set must outwait them. That takes a full TTL, or the rest of it for a lapsing session.
func (v *Voter) Outwait(votersIndex uint64) {
	for _, t := range v.order {
		if votersIndex == 0 || t.Lapse.VotersIndex != votersIndex {
			v.allow(t, 0)
			continue
		}
		if t.sequence == 0 {
			// A newcomer's clock has stood still, and owes nothing for that.
			t.deadline = min(t.deadline, v.clock+t.believesUntil-v.now)
		}
		t.ungraced = t.ungraced.later(v.after(t.Lapse.Since + t.TTL - v.now))
		last := ends{t.deadline, t.believesUntil}.later(v.after(t.Lapse.Since + t.TTL - v.now))
		t.deadline, t.believesUntil, t.adoption = last.clock, last.actual, nil
	}
}
