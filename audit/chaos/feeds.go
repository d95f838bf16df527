package chaos

import (
	"context"
	"math/rand/v2"
	"os"
	"time"

	"example.com/kestrel/audit/actor"
)

// A consumer reads for up to mostPresent at a time, and may then be away for up to mostAway.
const (
	mostPresent = 12 * time.Second
	mostAway    = 40 * time.Second
)

// consume is away for most of the run, and must still get every change by its end.
func (r *run) consume(ctx context.Context) {
	random, consumer := rand.New(rand.NewPCG(r.Seed, 1<<32)), actor.NewConsumer(r.reader, true)
	quiet := func() bool {
		_, err := os.Stat(actor.Quiet(History(r.Dir)))
		return err == nil || ctx.Err() != nil
	}
	for ctx.Err() == nil && consumer.Read(ctx, time.Duration(random.Int64N(int64(mostPresent)))) {
		for back := time.Now().Add(time.Duration(random.Int64N(int64(mostAway)))); time.Now().Before(back) && !quiet(); {
			r.sleep(r.Pace)
		}
	}
}

// takeSnapshots starts one consumer after another, each of which is interrupted early and often.
func (r *run) takeSnapshots(ctx context.Context) {
	for ctx.Err() == nil {
		consumer := actor.NewConsumer(r.reader, false)
		for spell := 100 * time.Millisecond; spell < mostPresent/2; spell *= 2 {
			consumer.Read(ctx, spell)
		}
	}
}
