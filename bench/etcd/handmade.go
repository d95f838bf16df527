//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/kestrel/internal/lab/testnet"
)

// standbyRegion is the nearest to the dark one.
const standbyRegion = 1

// handmadeRecipe uses no lease. The owner sends its standby datagrams, and after a silence the
// standby swaps the site's key, whose revision is the fence. Writes stay safe, but one standby's
// opinion deposes an owner, and the owner has no deadline at which to stop acting.
type handmadeRecipe struct{ *fleet }

func newHandmadeRecipe(f *fleet) recipe { return handmadeRecipe{f} }

func siteKey(s *site) string { return fmt.Sprintf("o/%04d", s.index) }

func (r handmadeRecipe) own(ctx context.Context, s *site) (*owner, <-chan time.Time, error) {
	revision, err := s.putUntilSaved(ctx, siteKey(s), "owner")
	if err != nil {
		return nil, nil, err
	}
	sender, err := r.listen(ctx, darkRegion, s)
	if err != nil {
		return nil, nil, err
	}
	receiver, err := r.listen(ctx, standbyRegion, s)
	if err != nil {
		return nil, nil, err
	}
	go keepRenewing(ctx, time.Duration(r.BeatMs)*time.Millisecond, func() { _, _ = sender.WriteTo([]byte{0}, receiver.LocalAddr()) })
	detected := make(chan time.Time, 1)
	go func() {
		var err error
		for beat := make([]byte, 1); err == nil; {
			_ = receiver.SetReadDeadline(time.Now().Add(time.Duration(r.SilenceMs) * time.Millisecond))
			_, err = receiver.Read(beat)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			detected <- time.Now()
		}
	}()
	return &owner{client: s.client, fence: unchanged(siteKey(s), revision)}, detected, nil
}

func (r handmadeRecipe) listen(ctx context.Context, region int, s *site) (socket *net.UDPConn, err error) {
	addr := testnet.SiteAddr(region, len(r.members)+s.index)
	if err := r.network.Do(region, func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{IP: addr.AsSlice()})
		return err
	}); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return socket, nil
}

// inherit can be repeated: a swap that timed out but took effect leaves the same key to be read.
func (r handmadeRecipe) inherit(ctx context.Context, s *site, client *clientv3.Client) (*owner, error) {
	key := siteKey(s)
	response, err := client.Txn(ctx).
		If(clientv3.Compare(clientv3.Value(key), "=", "owner")).
		Then(clientv3.OpPut(key, "standby"), clientv3.OpGet(key)).
		Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return nil, err
	}
	current := response.Responses[len(response.Responses)-1].GetResponseRange().Kvs[0]
	return &owner{client: client, fence: unchanged(key, current.ModRevision)}, nil
}
