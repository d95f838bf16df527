package threads

import "runtime/metrics"

// A change of the number of threads waits for a running collection, which on one thread takes about a millisecond for each
// megabyte that has pointers, and four beside other work. So a process widens before a collection of more than this.
const longCollectionBytes = 16 << 20

// collections foresees the long ones.
type collections struct {
	samples [4]metrics.Sample
	// allocated is the total at the last look.
	allocated uint64
}

func watchCollections() *collections {
	c := &collections{samples: [...]metrics.Sample{
		{Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}}
	c.longOneIsNear()
	return c
}

// longOneIsNear reports whether one is likely to begin before the next call.
func (c *collections) longOneIsNear() bool {
	metrics.Read(c.samples[:])
	before := c.allocated
	c.allocated = c.samples[3].Value.Uint64()
	return foresees(c.samples[0].Value.Uint64(), c.samples[1].Value.Uint64(), c.samples[2].Value.Uint64(), c.allocated-before)
}

// foresees allows for twice the last growth. A heap that grows slowly is collected a fortieth before its goal.
func foresees(scanned, goal, heap, grown uint64) bool {
	return scanned >= longCollectionBytes && heap+2*grown >= goal-goal/32
}
