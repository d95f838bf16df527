package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

const (
	repairTimeout = 3 * time.Minute
	repairPoll    = time.Second
	fullStrength  = 5
)

// administer makes one call to the admin API of the last site, which no scenario harms.
func (d *Drill) administer(call func(context.Context, kestrelv1.AdminClient) error) error {
	return d.operate(func(ctx context.Context, operator *client.Client) error {
		return call(ctx, kestrelv1.NewAdminClient(operator.Conn()))
	})
}

// dialSite returns an operator's client of one site.
func (d *Drill) dialSite(site int) (*client.Client, error) {
	options := []client.Option{client.WithTLS(d.cluster.TLS)}
	if !d.Loopback {
		options = append(options, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return d.stage.dial(ctx, d, addr)
		}))
	}
	return client.Dial([]string{d.fleet[site].Addr}, options...)
}

func (d *Drill) operate(call func(context.Context, *client.Client) error) error {
	operator, err := d.dialSite(len(d.fleet) - 1)
	if err != nil {
		return err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(d.ctx, limits.RequestTimeout)
	defer cancel()
	return call(ctx, operator)
}

func (d *Drill) awaitRest(began time.Time, limit time.Duration) {
	d.must(d.operate(func(_ context.Context, operator *client.Client) error {
		d.result.Rest = awaitRest(d.ctx, operator, began, limit, d.Progress)
		return nil
	}))
}

// awaitRepair lets the fault last until, at one moment, every group has all its voters, which are heard and current and not dead.
// It notes when each first had one to spare, and when five.
func (o outage) awaitRepair(dead sites) {
	o.Progress("waiting for all voters in every group")
	isDead := func(site string) bool { return slices.Contains(dead, o.number[site]) }
	for {
		err := o.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
			status, err := admin.Status(ctx, &kestrelv1.StatusRequest{})
			if len(status.GetGroups()) == 0 {
				return errors.Join(errors.New("no status"), err)
			}
			note := func(seconds *float64, lacks func(*kestrelv1.GroupStatus) bool) {
				if *seconds == 0 && !slices.ContainsFunc(status.Groups, lacks) {
					*seconds = o.age().Round(100 * time.Millisecond).Seconds()
				}
			}
			note(&o.result.SlackSeconds, func(g *kestrelv1.GroupStatus) bool { return g.Leader == "" || g.Slack < 1 })
			note(&o.result.FiveVotersSeconds, func(g *kestrelv1.GroupStatus) bool {
				return g.Leader == "" || len(g.Voters)-len(g.Absent) < fullStrength
			})
			for _, group := range status.Groups {
				if weakened(group, max(fullStrength, len(o.cells[0].Voters))) || slices.ContainsFunc(group.Voters, isDead) {
					return fmt.Errorf("%v", group)
				}
			}
			return nil
		})
		if err == nil {
			o.result.RepairedSeconds = o.age().Round(100 * time.Millisecond).Seconds()
			return
		}
		if o.age() > repairTimeout || !o.sleep(repairPoll) {
			o.expect(fmt.Errorf("no repair within %v: %w", repairTimeout, err))
			return
		}
	}
}

func weakened(group *kestrelv1.GroupStatus, voters int) bool {
	return group.Leader == "" || len(group.Voters) != voters || len(group.Absent) > 0
}

func (d *Drill) moveHome(home, to string) error {
	for {
		var moved *kestrelv1.MoveHomeResponse
		err := d.administer(func(ctx context.Context, admin kestrelv1.AdminClient) (err error) {
			moved, err = admin.MoveHome(ctx, &kestrelv1.MoveHomeRequest{Home: home, To: to, Repeats: true})
			return err
		})
		if err != nil {
			return fmt.Errorf("move home %s to %s: %w", home, to, err)
		}
		if !moved.Copying {
			d.Progress("home %s moved from %s to %s", home, moved.From, moved.To)
			return nil
		}
	}
}
