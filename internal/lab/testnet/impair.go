package testnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// impairedQueue is how much traffic a narrow link holds in each direction. It drops the rest.
const impairedQueue = 200 * time.Millisecond

// Impairment is what a site's link does to each packet, in each direction.
type Impairment struct {
	Delay time.Duration
	// Loss is the fraction that is dropped.
	Loss float64
	// Bandwidth is zero for no limit.
	Bandwidth Bandwidth
}

// impairedLink is an Impairment and, in the router, its two queues.
type impairedLink struct {
	Impairment
	up, down linkQueue
}

type linkQueue struct {
	sync.Mutex
	busyUntil time.Time
}

// ImpairSite gives a site a bad link to all other sites, those of its region too, until Heal.
// Its region's observer is spared.
func (n *Network) ImpairSite(addr netip.Addr, impairment Impairment) error {
	site, err := n.locate(addr)
	if err != nil {
		return err
	}
	if impairment.Delay < 0 || !(impairment.Loss >= 0 && impairment.Loss <= 1) {
		return fmt.Errorf("a link cannot have a delay of %v and a loss of %v", impairment.Delay, impairment.Loss)
	}
	return n.change(func(c *conditions) error {
		diverted := c.Isolated[addr] || c.Impaired[addr] != nil
		c.Impaired[addr] = &impairedLink{Impairment: impairment}
		if diverted {
			return nil
		}
		return n.divertSite(site)
	})
}

// divertSite sends what a site exchanges with the others of its region through the router.
func (n *Network) divertSite(site endpoint) error {
	space, own, neighbours := n.regions[site.region], only(site.addr), sitesOf(site.region)
	return errors.Join(space.exempt(own, own), space.divert(own, neighbours), space.divert(neighbours, own))
}

func (f *faults) impairs(from, to endpoint) bool {
	return f.Impaired[from.addr] != nil || f.Impaired[to.addr] != nil
}

// cross returns how long the impaired links at either end hold a packet up, or false if one drops it.
func (f *faults) cross(from, to endpoint, bytes uint64) (delay time.Duration, arrives bool) {
	arrives = true
	if link := f.Impaired[from.addr]; link != nil {
		delay, arrives = link.carry(&link.up, bytes)
	}
	if link := f.Impaired[to.addr]; link != nil && arrives {
		var more time.Duration
		more, arrives = link.carry(&link.down, bytes)
		delay += more
	}
	return delay, arrives
}

func (i *Impairment) carry(queue *linkQueue, bytes uint64) (delay time.Duration, arrives bool) {
	if rand.Float64() < i.Loss {
		return 0, false
	}
	if i.Bandwidth == 0 {
		return i.Delay, true
	}
	wait, fits := queue.join(bytes, i.Bandwidth, impairedQueue)
	return i.Delay + wait, fits
}

// join returns how soon a packet has passed a link, or false if the queue before it is too long.
func (q *linkQueue) join(bytes uint64, bandwidth Bandwidth, longest time.Duration) (wait time.Duration, fits bool) {
	q.Lock()
	defer q.Unlock()
	now := time.Now()
	if wait = max(q.busyUntil.Sub(now), 0); wait > longest {
		return 0, false
	}
	wait += bandwidth.timeFor(bytes)
	q.busyUntil = now.Add(wait)
	return wait, true
}
