package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// A site that has restarted may have an old disk or an empty one, so it asks the keepers of its roll for their copies.
// Only their answers count. Any other message may come from a keeper that the site's batches do not reach.

// recalling reports whether a site that has restarted may yet learn of hosts that it had.
func (n *Node) recalling(partial bool) bool {
	s := &n.site
	if s.recallUntil == clock.Never {
		return false
	}
	if !s.firstRun {
		n.askKeepers()
	}
	if n.now >= s.recallUntil || s.firstRun && !partial {
		s.endRecall()
	}
	return s.recallUntil != clock.Never
}

// askKeepers prolongs the recall until one has answered, or if the roll is blank until all have: any one of them may
// have restarted too, or have been cut off as hosts joined.
func (n *Node) askKeepers() {
	s := &n.site
	silent := slices.DeleteFunc(n.keepers(), func(name string) bool { return slices.Contains(s.reminders, name) })
	for _, name := range silent {
		n.send(name, &searchwire.Message{Recall: &searchwire.Recall{Seen: s.history.encode()}})
	}
	if len(silent) > 0 && (s.blank || len(s.reminders) == 0) {
		s.recallUntil = max(s.recallUntil, n.now.Add(reminderTime))
	}
}

func (s *site) endRecall() {
	if s.recallUntil = clock.Never; s.blank {
		s.blank = false
		s.change()
	}
}

// keepers returns the other nodes that should have the site's roll. A stand-in that a split has just made has none.
func (n *Node) keepers() []string {
	group := n.layout.Own.Groups[0]
	others := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == n.layout.Self })
	}
	if usual := others(group.Usual()); len(usual) > 0 {
		return usual
	}
	next := others(group.Candidates)
	return next[:min(len(next), standIns)]
}

// onRecalled takes a keeper's answer, unless that is to an earlier run's question.
func (n *Node) onRecalled(at arrival, rolls []*searchwire.Roll) {
	s := &n.site
	if at.base == clock.Never || slices.Contains(s.reminders, at.from) || !slices.Contains(n.keepers(), at.from) {
		return
	}
	s.reminders = append(s.reminders, at.from)
	for _, roll := range rolls {
		n.onReminder(roll)
	}
}

// onReminder takes a member's copy of the site's roll, which may be nil.
func (n *Node) onReminder(roll *searchwire.Roll) {
	if n.site.absorb(roll, n.now) {
		n.markPartial()
	}
}
