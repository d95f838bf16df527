package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// The heir writes nothing, so the burst stands still behind its first window.
func TestAReadAtAnyReplicaBringsARecordForward(t *testing.T) {
	const records = 100
	scriptIn(t, threeRegions(), 1, func(s scene) {
		owner := s.addController(s.byName["A2"], &wire.Controller{Name: "owner", Pool: "pool"}, 0)
		s.take(owner)
		name := func(i int) string { return fmt.Sprintf("a/z%03d", i) }
		for i := range records {
			acquire := &wire.Acquire{Key: name(i), Controller: owner.spec, Create: []*wire.Mutation{{Key: name(i), Value: make([]byte, 256<<10)}}}
			create := &wire.Operation{Id: s.random.Uint64(), Session: owner.session, Identity: identity, Kind: &wire.Operation_Acquire{Acquire: acquire}}
			command := wire.Encode(&wire.Command{Operations: []*wire.Operation{create}})
			owner.requestAt(s.cell.leader().name, 0, &wire.Request{Command: command}, func(*wire.Reply) {})
			s.await(5*time.Second, "a record", func() bool { return s.cell.stats().Records == uint64(i+2) })
		}
		heir := s.addController(s.byName["B2"], &wire.Controller{Name: "heir", Pool: "pool"}, 2*records)
		dealt := func(i int) bool {
			return s.cell.query(&wire.Query{Kind: &wire.Query_Get{Get: name(i)}}).Records[0].Owner == "heir@B2"
		}
		s.runFor(5 * time.Second)
		owner.die()
		s.await(3*time.Second, "the first window", func() bool { return dealt(0) })
		s.runFor(100 * time.Millisecond)

		read := &wire.Query{Kind: &wire.Query_Get{Get: name(records - 1)}}
		heir.requestAt("B1", 0, &wire.Request{Query: wire.Encode(read), Stale: true}, func(*wire.Reply) {})
		s.await(500*time.Millisecond, "the record that was read", func() bool { return dealt(records - 1) })
		require.False(t, dealt(records-2))
		s.await(3*time.Second, "the rest", func() bool { return dealt(records - 2) })
	})
}
