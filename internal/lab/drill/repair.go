package drill

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/kestrel/client"
)

const (
	repairTimeout = 3 * time.Minute
	repairPoll    = 500 * time.Millisecond
	fullStrength  = 5
)

// awaitRepair lets a region stay dark until every cell has replaced its voters there.
func (o outage) awaitRepair(region int) {
	o.Progress("waiting for five voters in every cell")
	err := o.awaitVoters(o.region(region))
	if o.expect(err); err == nil {
		o.result.FiveVotersSeconds = o.age().Round(100 * time.Millisecond).Seconds()
	}
}

// connect returns a client of the last site, which no scenario harms.
func (d *Drill) connect() (*client.Client, error) {
	options := []client.Option{client.WithTLS(d.cluster.TLS)}
	if !d.Loopback {
		options = append(options, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return d.network.DialContext(ctx, "tcp", addr)
		}))
	}
	return client.Dial([]string{d.fleet[len(d.fleet)-1].Addr}, options...)
}

// awaitVoters waits until every cell has five voters, none of them at a lost site.
func (d *Drill) awaitVoters(lost sites) error {
	observer, err := d.connect()
	if err != nil {
		return err
	}
	defer observer.Close()
	deadline := time.Now().Add(repairTimeout)
	for _, cell := range d.cells {
		for {
			location, err := observer.Locate(d.ctx, cell.Homes[0]+"/any")
			gone := slices.ContainsFunc(location.Voters, func(voter string) bool { return slices.Contains(lost, d.number[voter]) })
			if err == nil && len(location.Voters) == fullStrength && !gone {
				break
			}
			if time.Now().After(deadline) || !d.sleep(repairPoll) {
				return fmt.Errorf("%v does not have five voters again after %v: %v %w", cell.ID, repairTimeout, location.Voters, err)
			}
		}
	}
	return nil
}
