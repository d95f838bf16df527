package server

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/node/host"
)

// Format is the one in which the node may write and talk. Its disk already refuses releases that lack it.
func (n *Node) Format() replica.Format { return replica.Format(n.format.Load()) }

func (n *Node) formats() transport.Formats {
	return transport.Formats{On: uint32(n.Format()), Newest: uint32(replica.CurrentFormat)}
}

func outdated(format uint32) error {
	return fmt.Errorf("the fleet has turned on format %d, and this release reads up to %d: upgrade this node", format, replica.CurrentFormat)
}

// startFormat follows the format in the root's map.
func (n *Node) startFormat() error {
	news := n.Maps.Watch()
	if err := n.followFormat(); err != nil && !store.IsFull(err) {
		return err
	}
	n.Go("format", func(ctx context.Context) error {
		for {
			var again <-chan time.Time
			if err := n.followFormat(); store.IsFull(err) {
				again = time.After(stampRetry)
			} else if err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return nil
			case <-news:
			case <-again:
			}
		}
	})
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_format",
		Help: "The format in which the node writes and talks.",
	}, func() float64 { return float64(n.Format()) }), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_format_newest",
		Help: "The newest format that the node's release reads. It exceeds kestrel_format until the upgrade is finished.",
	}, func() float64 { return float64(replica.CurrentFormat) }))
	return nil
}

func (n *Node) followFormat() error {
	format := n.Maps.Atlas().Format()
	if format > replica.CurrentFormat {
		return outdated(uint32(format))
	}
	if format <= n.Format() {
		return nil
	}
	if err := host.DeclareFormat(n.Config.DataDir, format); err != nil {
		return err
	}
	n.format.Store(uint32(format))
	n.Log.Info("the fleet has turned on a new format", "format", format)
	return nil
}
