package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// The tenant may have so much in each home, and asks for about twice that.
const (
	tenantRecords = 4
	tenantBytes   = 800
)

func (r *run) setQuota(quota *kestrelv1.Quota) {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryLimit)
	defer cancel()
	for {
		progress, err := r.admin.SetQuota(ctx, &kestrelv1.SetQuotaRequest{Quota: quota})
		if err != nil || progress.Done {
			r.check(err)
			return
		}
		r.sleep(200 * time.Millisecond)
	}
}

// setQuotas limits the tenant, and puts the records that fail over far above their quota. That excuses nothing.
func (r *run) setQuotas() {
	r.setQuota(&kestrelv1.Quota{Prefix: "*/" + record.Tenant, Records: new(uint64(tenantRecords)), Bytes: new(uint64(tenantBytes))})
	for _, class := range []string{record.Kept, record.Bundled, record.Queued} {
		r.setQuota(&kestrelv1.Quota{Prefix: "*/" + class, Records: new(uint64(0))})
	}
}

// tenant presses against its quota in one home, a call at a time, and judges each by lists before and after it.
type tenant struct {
	*run
	prefix  string
	random  *rand.Rand
	session *client.Session
}

func (r *run) pressQuota(ctx context.Context, home string, stream uint64) {
	session, err := r.reader.Client.Open(ctx, client.Controller{Name: "tenant-" + home})
	if err != nil {
		r.fail("quota", "the tenant has no session: %v", err)
		return
	}
	t := tenant{r, home + "/" + record.Tenant, rand.New(rand.NewPCG(r.Seed, stream)), session}
	refusals := 0
	for ; ctx.Err() == nil; r.sleep(2 * r.Pace) {
		if t.step(ctx) {
			refusals++
		}
	}
	if refusals == 0 {
		r.fail("quota", "nothing under %s was ever refused", t.prefix)
	}
	r.say("%d refusals under %s", refusals, t.prefix)
}

func (t tenant) step(ctx context.Context) (refused bool) {
	before, knownBefore := t.list(ctx)
	wanted := &kestrelv1.Record{Key: fmt.Sprint(t.prefix, "-", t.random.IntN(2*tenantRecords))}
	lease, err := t.session.TryAcquire(ctx, wanted.Key)
	switch {
	case err != nil:
	case t.random.IntN(4) == 0:
		err = lease.Delete(ctx)
	default:
		wanted.Value = make([]byte, t.random.IntN(3*tenantBytes/tenantRecords))
		_, err = lease.Put(ctx, wanted.Value)
	}
	after, knownAfter := t.list(ctx)
	if !withinQuota(after) {
		t.fail("quota", "%s is over its quota: %v", t.prefix, after)
	}
	if !errors.Is(err, client.ErrOverQuota) {
		return false
	}
	unchanged := knownBefore && knownAfter && slices.EqualFunc(before, after, func(a, b *kestrelv1.Record) bool { return a.Key == b.Key && a.Version == b.Version })
	others := slices.DeleteFunc(after, func(r *kestrelv1.Record) bool { return r.Key == wanted.Key })
	if unchanged && withinQuota(append(others, wanted)) {
		t.fail("quota", "%d bytes for %s were within the quota, and refused: %v", len(wanted.Value), wanted.Key, err)
	}
	return true
}

// list reads one page, since only that is of one moment, and reports whether it has all the tenant's records.
func (t tenant) list(ctx context.Context) ([]*kestrelv1.Record, bool) {
	page, err := kestrelv1.NewOwnershipClient(t.reader.Client.Conn()).List(ctx, &kestrelv1.ListRequest{Prefix: t.prefix, Values: true})
	return page.GetRecords(), err == nil && page.Next == ""
}

func withinQuota(records []*kestrelv1.Record) bool {
	bytes := 0
	for _, r := range records {
		bytes += len(r.Key) + len(r.Value)
	}
	return len(records) <= tenantRecords && bytes <= tenantBytes
}
