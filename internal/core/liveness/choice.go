package liveness

import "time"

// choice picks the relays or collectors to send to. It holds, for each that has yet to answer, when
// it was first asked.
type choice map[string]time.Duration

// pick returns the candidates up to the best one that answers, or if late the second best. The silent
// ones go on being asked, so each is back in use as soon as it answers.
func (c choice) pick(now time.Duration, candidates []string, late bool) []string {
	for i, site := range candidates {
		if since, waits := c[site]; waits && now-since > period/2 {
			continue
		}
		if !late {
			return candidates[:i+1]
		}
		late = false
	}
	return candidates
}

func (c choice) asked(now time.Duration, site string) {
	if _, waits := c[site]; !waits {
		c[site] = now
	}
}

func (c choice) heard(site string) { delete(c, site) }
