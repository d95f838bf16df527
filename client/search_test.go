package client

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// agedNode answers with hosts and coverage of given ages, and calls the answer complete.
type agedNode struct {
	kestrelv1.UnimplementedHostSearchServer
	ages      map[string]time.Duration
	coveredMs uint32
	truncated bool
	// tooOld says that the node has left out a match for its age.
	tooOld bool
}

func (n agedNode) Search(_ *kestrelv1.SearchRequest, stream grpc.ServerStreamingServer[kestrelv1.SearchPage]) error {
	var rows []table.Row
	for id, age := range n.ages {
		rows = append(rows, table.Row{ID: id, Site: "s", Born: clock.Time(-age)})
	}
	coverage := []*kestrelv1.Coverage{{Region: "r", AgeMs: n.coveredMs}}
	if n.tooOld {
		coverage = append(coverage, &kestrelv1.Coverage{Region: "r", Gap: kestrelv1.Coverage_TOO_OLD})
	}
	return stream.Send(&kestrelv1.SearchPage{Compact: table.Encode(rows, 0), Summary: &kestrelv1.SearchSummary{
		Truncated: n.truncated, Coverage: coverage,
	}})
}

func TestTheLibraryMakesTheLastCut(t *testing.T) {
	young := map[string]time.Duration{"young": 0}
	mixed := map[string]time.Duration{"young": 0, "old": 4950 * time.Millisecond}
	for name, c := range map[string]struct {
		node    agedNode
		query   Query
		missing []string
	}{
		"an old report is dropped":       {agedNode{ages: mixed}, Query{}, nil},
		"old coverage is a gap":          {agedNode{ages: young, coveredMs: 3001}, Query{}, []string{"r"}},
		"a limit that the cut has unmet": {agedNode{ages: mixed, truncated: true}, Query{Limit: 2}, []string{"*"}},
		"a better match past the maximum age": {
			agedNode{ages: map[string]time.Duration{"young": 0}, tooOld: true}, Query{MaxAge: 2 * time.Second, Limit: 1, OrderBy: "cpu"}, []string{"r"},
		},
		"any match will do": {agedNode{ages: young, tooOld: true}, Query{MaxAge: 2 * time.Second, Limit: 1}, nil},
		"a match past the maximum age": {
			agedNode{ages: map[string]time.Duration{"young": 0, "older": 2001 * time.Millisecond}}, Query{MaxAge: 2 * time.Second}, []string{"s"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := grpc.NewServer()
			kestrelv1.RegisterHostSearchServer(server, c.node)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			kestrel, err := Dial([]string{listener.Addr().String()})
			require.NoError(t, err)
			defer kestrel.Close()

			answer, err := kestrel.Search(t.Context(), c.query)
			require.NoError(t, err)
			require.Len(t, answer.Hosts, 1)
			require.Equal(t, "young", answer.Hosts[0].ID)
			var missing []string
			for _, gap := range answer.Missing {
				missing = append(missing, gap.Name())
			}
			require.Equal(t, c.missing, missing)
			require.Equal(t, c.missing != nil, answer.Incomplete)
		})
	}
}
