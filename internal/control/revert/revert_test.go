package revert_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/shared/sleep"
)

func TestARevertUndoesChangesCreationsAndDeletesAndKeepsOwners(t *testing.T) {
	t.Parallel()
	o := start(t, 1)
	ann, bob := o.member("ann"), o.member("bob")
	leases := o.create(ann, "old", "r0-s0/ue/changed", "r0-s0/ue/deleted", "r0-s0/ue/same", "r0-s0/other")
	pair, err := bob.CreateBundle(t.Context(), "pair", map[string][]byte{"r0-s0/ue/a": []byte("good"), "r0-s0/ue/b": []byte("good")})
	require.NoError(t, err)
	tooEarly := moment()
	o.follow()
	o.overwrite(ann, "good", leases...)
	at, before := moment(), o.records("")
	// Changes are dated by their cell, however late the follower gets them.
	o.stopFollowing()

	o.overwrite(ann, "bad", leases[0])
	o.overwrite(ann, "kept", leases[3])
	require.NoError(t, leases[1].Delete(t.Context()))
	require.NoError(t, pair[1].Delete(t.Context()))
	o.create(bob, "bad", "r0-s0/ue/made")
	o.Expect(0, "is in", "admin", "add-home", "later", "r0")
	o.follow()
	o.awaitCovered(at)
	damaged := o.records("")

	o.Expect(2, "does not cover that time: it goes from", o.revertArgs("*/ue/", tooEarly)...)
	o.Expect(2, "does not cover", o.revertArgs("*/ue/", backupfile.FormatTime(time.Now().Add(time.Hour)))...)
	o.Expect(2, "takes a time such as", o.revertArgs("*/ue/", "yesterday")...)
	o.Expect(2, "covers no home", o.revertArgs("r0-s9/", at)...)
	o.Expect(2, "name the moment", "revert", "*/ue/", "--from", o.file)
	o.Expect(4, "left home later: the backup does not have it", o.revertArgs("*/ue/", at, "--dry-run")...)
	plan := o.Expect(0, "would revert 4 records to "+at+": 1 rewritten, 2 recreated, 1 deleted", o.revertArgs("r0-s0/ue/", at, "--dry-run")...)
	require.Contains(t, plan, "rewrite r0-s0/ue/changed owner=ann@r0-s0")
	require.Equal(t, damaged, o.records(""))

	o.Expect(0, `"rewritten":1,"recreated":2,"deleted":1,"left_records":0`, o.revertArgs("r0-s0/ue/", at, "--json")...)
	after := o.records("r0-s0/ue/")
	require.Len(t, after, 5)
	for key, now := range after {
		was := before[key]
		require.Equal(t, []string{"good", was.Owner, was.Bundle, was.Pool}, []string{string(now.Value), now.Owner, now.Bundle, now.Pool}, key)
		require.Equal(t, key != "r0-s0/ue/same", now.Fence > was.Fence, key)
	}
	require.Equal(t, "kept", o.values("r0-s0/other")["r0-s0/other"])
	o.await("the owners to have their records", func() bool {
		return len(ann.Leases()) == 4 && len(bob.Leases()) == 2 && len(bob.Leases()[0].Mates()) == 2
	})
	o.Expect(0, "reverted 0 records", o.revertArgs("r0-s0/ue/", at)...)
	require.Contains(t, o.At.LogTail(), "Backup/Revert prefix=r0-s0/ue/ to="+at)
}

func TestWhatCannotBeRevertedWholeIsLeftAndNamed(t *testing.T) {
	t.Parallel()
	o := start(t, 1)
	o.follow()
	stuck := make(chan struct{})
	ann := o.Session(o.Dial(), client.Controller{Name: "ann", Pool: "pool", Work: func(ctx context.Context, lease *client.Lease) {
		<-ctx.Done()
		switch lease.Key() {
		case "r0-s0/ue/talks":
			_, _ = lease.Put(ctx, []byte("last words"))
		case "r0-s0/ue/stuck":
			<-stuck
		}
	}})
	defer close(stuck)
	leases := o.create(ann, "good", "r0-s0/ue/talks", "r0-s0/ue/with-talks", "r0-s0/ue/stuck", "r0-s0/ue/with-stuck", "r0-s0/ue/with-other", "r0-s0/other", "r0-s0/ue/plain", "r0-s0/ue/full/a")
	at := moment()
	o.awaitCovered(at)
	// The revert must learn of these batches from the cluster.
	o.stopFollowing()
	for i := range 3 {
		o.overwrite(ann, "bad", leases[2*i], leases[2*i+1])
	}
	o.overwrite(ann, "bad", leases[6])
	require.NoError(t, leases[7].Delete(t.Context()))
	o.Expect(0, "enforces", "admin", "quota", "*/ue/full/", "--records", "0")

	output := o.Expect(3, "left 6 records", o.revertArgs("r0-s0/ue/", at, "--timeout", "3s")...)
	require.Contains(t, output, "left r0-s0/ue/with-talks: r0-s0/ue/talks has changed since the plan")
	require.Contains(t, output, "left r0-s0/ue/with-stuck: it, or a record that must change with it, was not released")
	require.Contains(t, output, "left r0-s0/ue/with-other: a batch has written it together with r0-s0/other")
	require.Contains(t, output, "left r0-s0/ue/full/a: the quota")
	require.Equal(t, map[string]string{
		"r0-s0/ue/talks": "last words", "r0-s0/ue/with-talks": "bad", "r0-s0/ue/stuck": "bad", "r0-s0/ue/with-stuck": "bad", "r0-s0/ue/with-other": "bad", "r0-s0/ue/plain": "good",
	}, o.values("r0-s0/ue/"))
	o.awaitNewLease(ann, leases[3])
}

func (o *operator) awaitNewLease(session *client.Session, old *client.Lease) {
	o.await(old.Key()+" to return", func() bool {
		for _, lease := range session.Leases() {
			if lease.Key() == old.Key() && lease.Fence() > old.Fence() {
				return true
			}
		}
		return false
	})
}

func TestTheCellReturnsWhatAKilledRevertHasBorrowed(t *testing.T) {
	t.Parallel()
	o := start(t, 1)
	o.follow()
	recalled, stuck := make(chan struct{}), make(chan struct{})
	ann, bob := o.member("ann"), o.Session(o.Dial(), client.Controller{Name: "bob", Work: func(ctx context.Context, _ *client.Lease) {
		<-ctx.Done()
		select {
		case recalled <- struct{}{}:
			<-stuck
		case <-stuck:
		}
	}})
	quick, slow := o.create(ann, "good", "r0-s0/quick")[0], o.create(bob, "good", "r0-s0/slow")[0]
	at := moment()
	o.awaitCovered(at)
	batch := fmt.Sprintf(`{"mutations":[{"key":"r0-s0/quick","fence":%d},{"key":"r0-s0/slow","fence":%d}]}`, quick.Fence(), slow.Fence())
	response, err := o.HTTP.Post(o.At.HTTP+"/v1/Ownership/Batch", "application/json", strings.NewReader(batch))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, 200, response.StatusCode)

	command := o.Command(o.revertArgs("r0-s0/", at)...)
	require.NoError(t, command.Start())
	<-recalled
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	o.awaitNewLease(ann, quick)
	require.Equal(t, map[string]string{"r0-s0/quick": "", "r0-s0/slow": ""}, o.values(""))
	close(stuck)
	o.Expect(0, "reverted 2 records", o.revertArgs("r0-s0/", at)...)
}

func TestABundleThatNoStepCanHoldComesBackWhole(t *testing.T) {
	t.Parallel()
	o := start(t, 1)
	ann, large := o.member("ann"), strings.Repeat("x", 1<<20)
	var leases []*client.Lease
	for i := range 12 {
		lease, err := ann.Create(t.Context(), fmt.Sprintf("r0-s0/%02d", i), []byte(large), client.InBundle(fmt.Sprint("large-", i/6)))
		require.NoError(t, err)
		leases = append(leases, lease)
	}
	plain := filepath.Join(t.TempDir(), "plain")
	o.Expect(0, "saved", "backup", plain)
	o.overwrite(ann, "bad", leases[:6]...)
	for _, lease := range leases[6:] {
		require.NoError(t, lease.Delete(t.Context()))
	}
	require.NoError(t, o.member("bob").WaitStandby(t.Context()))
	o.Expect(2, "has only its own moment", "revert", "", "--from", plain, "--to", moment())
	o.Expect(0, "6 rewritten, 6 recreated", "revert", "", "--from", plain)
	require.Equal(t, readBackup(t, plain, contents), o.plainBackup(contents))
	o.await("each bundle to have one owner", func() bool {
		owners := map[string]bool{}
		for _, r := range o.records("") {
			if owners[r.Bundle+" "+r.Owner] = true; r.Owner == "" {
				return false
			}
		}
		return len(owners) == 2 && owners["large-0 ann@r0-s0"]
	})
}

func TestAHomeWithoutAMajorityIsNamedAndTheOthersAreReverted(t *testing.T) {
	t.Parallel()
	o := start(t, 3, 3, 3)
	ann := o.member("ann")
	leases := o.create(ann, "good", "r0-s0/a", "r1-s0/a", "r2-s0/a")
	plain := filepath.Join(t.TempDir(), "plain")
	o.Expect(0, "saved", "backup", plain)
	for _, lease := range leases {
		o.overwrite(ann, "bad", lease)
	}
	// Stop a majority of another cell's voters, and as few as can be of the first's.
	stays, err := o.Dial().Locate(t.Context(), "r0-s0/a")
	require.NoError(t, err)
	for _, home := range []string{"r1-s0", "r2-s0"} {
		goes, err := o.Dial().Locate(t.Context(), home+"/a")
		require.NoError(t, err)
		if victims := majorityOnlyOf(goes.Voters, stays.Voters, o.At.Name); victims != nil {
			for _, site := range victims {
				o.Site(site).Kill()
			}
			output := o.Expect(4, "left home "+home, "revert", "*/a", "--from", plain, "--timeout", "8s")
			require.Equal(t, "good", o.values("r0-s0/")["r0-s0/a"], output)
			return
		}
	}
	t.Fatal("no cell can lose its majority alone")
}

// majorityOnlyOf picks sites without which one group has no majority and another has, or returns nil.
func majorityOnlyOf(goes, stays []string, spared string) (victims []string) {
	shared := 0
	for _, sharing := range []bool{false, true} {
		for _, site := range goes {
			if site != spared && slices.Contains(stays, site) == sharing && 2*len(victims) < len(goes) {
				if victims = append(victims, site); sharing {
					shared++
				}
			}
		}
	}
	if 2*len(victims) < len(goes) || 2*shared >= len(stays) {
		return nil
	}
	return victims
}

// startUntilProgress starts a revert, and returns once that has changed some records.
func startUntilProgress(t *testing.T, command *exec.Cmd) {
	output, err := command.StdoutPipe()
	assert.NoError(t, err)
	assert.NoError(t, command.Start())
	for in := bufio.NewScanner(output); in.Scan() && strings.HasPrefix(in.Text(), "reverted 0 of"); {
		continue
	}
}

// Each owner keeps comparing what it believes with what the cell has, while one of them crashes and the cell's leader dies.
func TestNoOwnerFindsItsRecordChangedBehindIt(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	reader := o.Dial()
	var compared atomic.Int64
	work := func(ctx context.Context, lease *client.Lease) {
		for last := false; !last; sleep.For(ctx, time.Second) {
			// A recalled lease is still this owner's until its work has returned.
			last = ctx.Err() != nil
			believed, _ := lease.Value()
			saved, err := reader.Get(t.Context(), lease.Key())
			if state := lease.Err(); err == nil && string(believed) == "bad" && (state == nil || errors.Is(state, client.ErrRecalled)) {
				compared.Add(1)
				assert.Equal(t, "bad", string(saved.Value), lease.Key())
			}
		}
	}
	var sessions []*client.Session
	var bundles [][]*client.Lease
	for i := range 3 {
		sessions = append(sessions, o.Session(o.Dial(), client.Controller{Name: fmt.Sprint("member-", i), Pool: "pool", Capacity: 1000, Work: work}))
		require.NoError(t, sessions[i].WaitStandby(t.Context()))
	}
	for i := range 90 {
		key := fmt.Sprintf("r1-s0/%02d", i)
		leases, err := sessions[i%3].CreateBundle(t.Context(), key, map[string][]byte{key + "/a": []byte("good"), key + "/b": []byte("good"), key + "/c": []byte("good")})
		require.NoError(t, err)
		bundles = append(bundles, leases)
	}
	plain := filepath.Join(t.TempDir(), "plain")
	o.Expect(0, "saved", "backup", plain)
	for i, leases := range bundles {
		o.overwrite(sessions[i%3], "bad", leases[:2]...)
		require.NoError(t, leases[2].Delete(t.Context()))
	}

	command := o.Command("revert", "r1-s0/", "--from", plain, "--rate", "60", "--timeout", "60s")
	startUntilProgress(t, command)
	require.NoError(t, sessions[0].Crashed(t.Context()))
	o.Site("r1-s0").Kill()
	require.NoError(t, command.Wait())
	require.Positive(t, compared.Load())
	require.Equal(t, readBackup(t, plain, contents), o.plainBackup(contents))
	o.await("the survivors to hold every bundle whole, with its old values", func() bool {
		leases := slices.Concat(sessions[1].Leases(), sessions[2].Leases())
		return len(leases) == 3*len(bundles) && !slices.ContainsFunc(leases, func(lease *client.Lease) bool {
			value, _ := lease.Value()
			return len(lease.Mates()) != 3 || string(value) != "good"
		})
	})
}
