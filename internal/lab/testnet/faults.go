package testnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// SetLoss drops this fraction of the packets between regions, independently and in each direction.
func (n *Network) SetLoss(fraction float64) error {
	if !(fraction >= 0 && fraction <= 1) {
		return fmt.Errorf("loss is a fraction from 0 to 1, not %v", fraction)
	}
	return n.change(func(c *conditions) error {
		c.Loss = fraction
		return nil
	})
}

// SetJitter adds a random delay of up to this much to each round trip between regions, half in
// each direction. It reorders datagrams, but not the packets of one TCP connection.
func (n *Network) SetJitter(jitter time.Duration) error {
	if jitter < 0 {
		return fmt.Errorf("jitter %v is negative", jitter)
	}
	return n.change(func(c *conditions) error {
		c.Jitter = jitter
		return nil
	})
}

// Darken cuts a region off from all others. Its programs run on and still reach each other.
// Packets on their way to it are lost; those that it had already sent arrive.
func (n *Network) Darken(region int) error {
	if err := n.checkRegions(region); err != nil {
		return err
	}
	return n.change(func(c *conditions) error {
		c.Dark[region] = true
		return nil
	})
}

// CutRegions drops all that two regions send to each other.
func (n *Network) CutRegions(a, b int) error {
	return errors.Join(n.CutRegionsOneWay(a, b), n.CutRegionsOneWay(b, a))
}

// CutRegionsOneWay drops all that one region sends to another.
func (n *Network) CutRegionsOneWay(from, to int) error {
	if err := n.checkRegions(from, to); err != nil {
		return err
	}
	if from == to {
		return fmt.Errorf("cannot cut region %d from itself", from)
	}
	return n.change(func(c *conditions) error {
		c.RegionCuts[from] |= 1 << to
		return nil
	})
}

// IsolateSite cuts a site off from everything but itself and its region's observer.
func (n *Network) IsolateSite(addr netip.Addr) error {
	site, err := n.locate(addr)
	if err != nil {
		return err
	}
	return n.change(func(c *conditions) error {
		diverted := c.Isolated[addr] || c.Impaired[addr] != nil
		c.Isolated[addr] = true
		if diverted {
			return nil
		}
		return n.divertSite(site)
	})
}

// CutSites drops all that two sites send to each other, in one region or in two.
func (n *Network) CutSites(a, b netip.Addr) error {
	return errors.Join(n.CutSitesOneWay(a, b), n.CutSitesOneWay(b, a))
}

// CutSitesOneWay drops all that one site sends to another, in one region or in two.
func (n *Network) CutSitesOneWay(from, to netip.Addr) error {
	source, sourceErr := n.locate(from)
	target, targetErr := n.locate(to)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	return n.change(func(c *conditions) error {
		if c.SiteCuts[from][to] {
			return nil
		}
		if c.SiteCuts[from] == nil {
			c.SiteCuts[from] = map[netip.Addr]bool{}
		}
		c.SiteCuts[from][to] = true
		if source.region != target.region {
			return nil
		}
		return n.regions[source.region].divert(only(from), only(to))
	})
}

// Heal ends every cut and impairment, and all darkness. Loss and jitter stay.
func (n *Network) Heal() error {
	return n.change(func(c *conditions) (err error) {
		c.faults = noFaults()
		for _, region := range n.regions {
			err = errors.Join(err, region.clearRules())
		}
		return err
	})
}

// change returns once the router obeys the new conditions.
func (n *Network) change(edit func(*conditions) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return net.ErrClosed
	}
	if err := edit(&n.conditions); err != nil {
		return err
	}
	_, err := n.router.exchange(&n.conditions)
	return err
}

func only(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }
