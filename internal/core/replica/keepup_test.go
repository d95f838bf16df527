package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/wire"
)

// apart puts each site in a region of its own.
type apart struct{}

func (apart) RegionOf(site string) string         { return site }
func (apart) RoundTrip(_, _ string) time.Duration { return 20 * time.Millisecond }

// narrowLink holds back the entries and chunks for c.
type narrowLink struct {
	Network
	queue []*wire.Envelope
}

func (l *narrowLink) Send(to string, path Path, envelope *wire.Envelope) {
	if to == "c" && path != PathDatagram && envelope.Probe == nil {
		l.queue = append(l.queue, proto.CloneOf(envelope))
	} else {
		l.Network.Send(to, path, envelope)
	}
}

// floodBeside offers a's group 10 MB/s for 8 s, within its credit, while the link to c carries so many bytes a second.
// It returns how much was saved, and how much of that c lacks.
func floodBeside(t *testing.T, geography Geography, linkRate int) (saved, lacked int) {
	const turn, size = 10 * time.Millisecond, 100_000
	g := newTrio(t)
	for _, m := range g {
		m.core.Geography = geography
	}
	leader, far := g["a"], g["c"]
	link := &narrowLink{Network: leader}
	leader.core.Network = link
	carried := 0
	for range 8 * time.Second / turn {
		if leader.core.proposals.bytes+size <= leader.core.credit() {
			leader.core.Receive("a", &wire.Envelope{Request: &wire.Request{Command: mebibyte[:size]}})
		}
		carried += linkRate / int(time.Second/turn)
		for ; len(link.queue) > 0 && link.queue[0].SizeVT() <= carried; link.queue = link.queue[1:] {
			carried -= link.queue[0].SizeVT()
			far.core.Receive("a", link.queue[0])
		}
		g.run(turn)
	}
	return leader.outcomes[wire.Reply_OK] * size, int(leader.core.Applied()-far.core.LastIndex()) * size
}

func TestWritersWaitOnlyForAVoterThatALossWouldNeed(t *testing.T) {
	const linkRate = 4 << 20
	saved, lacked := floodBeside(t, apart{}, linkRate)
	require.Less(t, lacked, leastLagBytes*3/2)
	require.Greater(t, saved, 8*linkRate, "they use all of its link")

	spared, _ := floodBeside(t, &loner{}, linkRate)
	require.Greater(t, spared, saved*3/2, "no group in one region outlives its loss")

	saved, _ = floodBeside(t, apart{}, leastHeededRate/2)
	require.Equal(t, spared, saved, "so slow a voter holds nobody back")
}
