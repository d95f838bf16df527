package chaos

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// stopped names the home and the pool of an application that has stopped for good.
const stopped = "stopped"

// drainRegion evacuates a region, and puts it back in service once the round's other faults are over.
func (o *round) drainRegion() {
	o.unsteady = true
	region := o.site().Region
	drain := func(undo bool) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := o.admin.DrainRegion(ctx, &kestrelv1.DrainRegionRequest{Region: region, Undo: undo})
			return err
		}
	}
	o.steps = append(o.steps, step{at: o.start / 2, what: "drain region " + region, do: func() { o.errand("drain region", drain(false)) }})
	o.undoLast("drain region", drain(true))
}

// retirePool leaves some records to an empty pool, and retires that during the round's faults and after them.
func (o *round) retirePool() {
	keys, err := o.abandonRecords()
	o.check(err)
	retire := func(ctx context.Context) error {
		progress, err := o.admin.RetirePool(ctx, &kestrelv1.RetirePoolRequest{Pool: stopped})
		if !progress.GetDone() {
			return errors.Join(err, errors.New(progress.GetDetail()))
		}
		for _, key := range keys {
			found, err := o.reader.Client.Get(ctx, key)
			if err != nil {
				return err
			}
			if found.Pool+found.Owner != "" || string(found.Value) != key {
				o.fail("retires", "the pool has been retired, and left %+v", found)
			}
		}
		return nil
	}
	o.steps = append(o.steps, step{at: (o.start + o.stop) / 2, what: "retire a pool", do: func() { o.errand("retire a pool", retire) }})
	o.undoLast("the abandoning of records", retire)
}

func (r *run) abandonRecords() (keys []string, _ error) {
	session, err := r.reader.Client.Open(r.ctx, client.Controller{Name: stopped, Pool: stopped, TTL: longestTTL})
	if err != nil {
		return nil, err
	}
	for range 3 {
		key := fmt.Sprint(stopped, "/", r.log.Unique())
		if _, err := session.Create(r.ctx, key, []byte(key)); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, session.Close(r.ctx)
}
