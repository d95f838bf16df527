package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/testnet"
)

// BenchmarkBurst moves a full cell's 17 MB as a failover does. A follower sends them to 60 heirs, they
// write them to the leader, and it replicates them to that follower and, each carrying half, to a far one.
// It runs one burst on new links for each result, so use -count.
func BenchmarkBurst(b *testing.B) {
	if !testnet.Available() {
		b.Skip("network namespaces are not available")
	}
	const ms = time.Millisecond
	for _, bandwidth := range []testnet.Bandwidth{100 * testnet.Mbit, 400 * testnet.Mbit, testnet.Gbit, 10 * testnet.Gbit} {
		for _, path := range []struct {
			heirs, far time.Duration
			loss       float64
		}{{0, 90 * ms, 0}, {2 * ms, 90 * ms, 0}, {0, 90 * ms, 0.01}, {0, 250 * ms, 0}} {
			b.Run(fmt.Sprintf("%v/heirs=%v,far=%v,loss=%v", bandwidth, path.heirs, path.far, path.loss), func(b *testing.B) {
				network, err := testnet.New(testnet.Matrix{{0, path.far, path.heirs}, {path.far, 0, path.far}, {path.heirs, path.far, 0}})
				require.NoError(b, err)
				b.Cleanup(network.Close)
				require.NoError(b, network.SetLoss(path.loss))
				// The test network has delay only between its regions.
				heirRegion := 0
				if path.heirs > 0 {
					heirRegion = 2
				}
				burst(b, network, bandwidth, heirRegion)
			})
		}
	}
}

func burst(b *testing.B, network *testnet.Network, bandwidth testnet.Bandwidth, heirRegion int) {
	const heirs, batchesEach, batchBytes, warmBytes = 60, 8, 35 << 10, 4 << 20
	f := newFleet(b)
	start := func(name string, region, index int) *site {
		require.NoError(b, network.LimitSite(testnet.SiteAddr(region, index), bandwidth))
		return f.startOn(network, name, region, index)
	}
	leader, near, far := start("leader", 0, 0), start("near", 0, 1), start("far", 1, 0)
	var delivered, replicated sync.WaitGroup
	delivered.Add(heirs * batchesEach)
	replicated.Add(2 * heirs * batchesEach)
	for i := range heirs {
		heir := start(fmt.Sprint("heir", i), heirRegion, 2+i)
		f.pass(heir, leader, LaneRequest, "open")
		f.pass(heir, near, LaneRequest, "open")
		heir.Handle(KindReply, func(_ string, batch []byte) {
			delivered.Done()
			heir.Send("leader", LaneRequest, KindReply, batch)
		})
	}
	var batches atomic.Int64
	leader.Handle(KindReply, func(_ string, batch []byte) {
		if batches.Add(1)%2 == 0 {
			leader.Send("near", LaneLog, KindProxy, batch)
			return
		}
		leader.Send("near", LaneLog, KindReply, batch)
		leader.Send("far", LaneLog, KindReply, batch)
	})
	near.Handle(KindProxy, func(_ string, batch []byte) {
		replicated.Done()
		near.Send("far", LaneLog, KindReply, batch)
	})
	for _, follower := range []*site{near, far} {
		follower.Handle(KindReply, func(string, []byte) { replicated.Done() })
	}
	f.pass(leader, near, LaneLog, "open")
	leader.Warm("far", LaneLog, warmBytes)
	near.Warm("far", LaneLog, warmBytes)
	time.Sleep(restartInterval + 2*time.Second)

	before, err := network.Stats()
	require.NoError(b, err)
	began, batch := time.Now(), make([]byte, batchBytes)
	for i := range heirs * batchesEach {
		near.Send(fmt.Sprint("heir", i/batchesEach), LaneRequest, KindReply, batch)
	}
	delivered.Wait()
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-delivered")
	replicated.Wait()
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-replicated")
	after, err := network.Stats()
	require.NoError(b, err)
	b.ReportMetric(float64(after.UplinkDrops-before.UplinkDrops), "drops")
	b.ReportMetric(0, "ns/op")
}
