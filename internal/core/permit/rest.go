package permit

import (
	"slices"
)

// Between touches, nearly every link has one permit, which names its panel's supports. A node may have thousands, so
// it looks at such a link only when that could lead to something. None of this changes what is sent or confirmed.

// noteSole follows every change of the link's permits.
func (l *link) noteSole() {
	l.sole = nil
	if len(l.permits) == 1 && l.permits[0].state == granted {
		l.sole = l.permits[0].panel
	}
	l.cell.rouse()
}

// mayAdvance reports whether the link may have a newer renewal to confirm.
func (l *link) mayAdvance(newest uint64) bool {
	return l.sole == nil || l.sole.lossy || l.sole.stirred && l.confirmed.sequence < newest
}

// stir marks the panels in which two supports may have answered more than before, now that one has passed a sequence.
func (s *session) stir(b *backing, passed uint64) {
	ahead := func(other *backing) bool { return other != b && other.sequence > passed }
	for _, p := range s.panels {
		if slices.Contains(p.backings[:], b) && slices.ContainsFunc(p.backings[:], ahead) {
			p.stirred = true
		}
	}
}

// troubled reports whether a touch may be due for a link with one good permit, before that needs renewing.
func (s *session) troubled() bool {
	return s.narrow || slices.ContainsFunc(s.panels, func(p *panel) bool { return p.failing || p.lossy })
}

// rest notes until when the cell needs no touch, outside its turn. A permit of 10 s that ends at 20 s is due just before 13 s.
func (c *cell) rest() {
	c.restsUntil = Never
	for _, l := range c.links {
		if l.sole == nil || l.sole != l.panel || l.toldNarrow || !l.permits[0].namesAll() {
			c.restsUntil = longAgo
			return
		}
		ttl := l.session.ttl
		c.restsUntil = min(c.restsUntil, l.permits[0].ends-lengthFor(ttl)+intervalFor(ttl)-gather)
	}
}

// namesAll reports whether a permit names the supports that its panel has now.
func (p *held) namesAll() bool {
	return slices.EqualFunc(p.names[:], p.panel.backings[:], func(name uint64, b *backing) bool { return name == b.number })
}

// rouse says that a touch may have become due.
func (c *cell) rouse() {
	c.restsUntil = longAgo
	c.roused = true
}

// rouse follows a new support, or trouble.
func (s *session) rouse() {
	for _, l := range s.links {
		l.cell.rouse()
	}
}
