package server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// certificateInterval is how often the node looks for rotated and revoked certificates.
	certificateInterval = 2 * time.Second
	// revocationsFile, in the data folder, keeps the lists that the node has had from anywhere.
	revocationsFile = "revoked.crl"
)

// openKeyring loads the node's identity, and the revocations that it knew of when it last ran.
func (n *Node) openKeyring() (err error) {
	if n.keyring, err = pki.OpenKeyring(n.Config.TLS, n.Site.Name); err != nil {
		return err
	}
	saved, err := os.ReadFile(filepath.Join(n.Config.DataDir, revocationsFile))
	if err == nil {
		err = n.keyring.Learn(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Log.Warn("ignoring the saved revocations; other sites have them", "error", err)
	}
	return nil
}

// startCertificates follows the node's files and other sites' revocations. The node admits no client until it has
// asked for those that it missed while it was down.
func (n *Node) startCertificates() error {
	w := &certificateWatch{Node: n, asked: make(chan struct{}, 1), informed: make(chan struct{})}
	n.gate.Informed = w.informed
	n.Maps.Gossip.Revocations.Spread(n.keyring.Revocations())
	n.Go("certificates", w.run)
	n.Go("missed revocations", func(ctx context.Context) error {
		if n.Topology().SiteCount() > 1 {
			rootVoters, _ := n.Routes.Voters(group.Root)
			n.Maps.Gossip.Settle(ctx, rootVoters)
		}
		w.asked <- struct{}{}
		return nil
	})
	return nil
}

type certificateWatch struct {
	*Node
	// asked says that other sites have answered, or had their time. informed is closed once their lists are in force.
	asked, informed chan struct{}
	// saved is the version of the revocations on disk.
	saved uint64
	// reported holds the last error that was logged under each message.
	reported map[string]string
}

func (w *certificateWatch) run(ctx context.Context) error {
	w.reported = map[string]string{}
	spread := w.Maps.Gossip.Revocations
	look := time.NewTimer(0)
	defer look.Stop()
	for {
		before, reloaded := w.keyring.Revocations(), false
		select {
		case <-ctx.Done():
			return nil
		case lists := <-spread.Offers:
			w.learn(lists)
		case <-w.asked:
			for range len(spread.Offers) {
				w.learn(<-spread.Offers)
			}
			close(w.informed)
		case <-look.C:
			look.Reset(sleep.ToBeat(certificateInterval))
			reloaded = w.reload()
		}
		after := w.keyring.Revocations()
		if reloaded || after.Version != before.Version {
			w.transport.Recheck()
		}
		for _, caller := range w.gate.Sweep(time.Now()) {
			w.Log.Warn("cut a client whose certificate is revoked or expired", "identity", caller)
		}
		spread.Spread(after)
		w.save(after)
	}
}

func (w *certificateWatch) learn(lists []byte) {
	w.report("cannot use another site's revocations", w.keyring.Learn(lists))
}

func (w *certificateWatch) reload() (changed bool) {
	changed, err := w.keyring.Reload()
	w.report("cannot load the changed certificate files", err)
	if changed && err == nil {
		w.Log.Info("certificates reloaded", "expires", w.keyring.Expires())
	}
	return changed
}

// save is tried again at each look until it succeeds.
func (w *certificateWatch) save(revocations *pki.Revocations) {
	if revocations.Version == w.saved {
		return
	}
	err := durable.WriteFile(filepath.Join(w.Config.DataDir, revocationsFile), revocations.Encoded, 0o600)
	w.report("cannot save the revocations", err)
	if err == nil {
		w.saved = revocations.Version
		w.Log.Info("revocations saved", "certificates", revocations.Count())
	}
}

// report logs an error unless it repeats the last of its kind.
func (w *certificateWatch) report(message string, err error) {
	if err == nil {
		delete(w.reported, message)
	} else if err.Error() != w.reported[message] {
		w.reported[message] = err.Error()
		w.Log.Error(message, "error", err)
	}
}
