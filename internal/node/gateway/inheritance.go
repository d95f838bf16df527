package gateway

import (
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

// fewGrants may be a handoff, and cost the node nothing to speak of.
const fewGrants = 64

// noteInheritance has the node's chores wait while it takes in a failover's records.
func noteInheritance(page []*wire.Grant) {
	inherited := 0
	for _, grant := range page {
		if grant.Kind == wire.Grant_GRANTED && grant.Acquire == 0 && !grant.Repeated && !grant.Recalled && !grant.Balanced {
			inherited++
		}
	}
	if inherited > fewGrants {
		threads.NoteFailover()
	}
}
