package topology

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/internal/shared/limits"
)

const (
	defaultCluster     = "kestrel"
	defaultVoterSpread = "2-2-1"

	// After a region's loss all of a cell's values pass through each surviving voter twice, so cells are small. With five
	// sites to a cell each site has one replica, and smaller cells would take no work off any. See journal/cell-size.md.
	defaultSitesPerCell = 5

	voters          = 5
	votersPerRegion = 2
)

// SixVoters is the one spread that has a sixth voter. With it a group outlives the loss of any region and a reboot at the same
// moment. It is not the default, since each write and each failover's burst goes to one more replica, and a split into halves
// stops both. Found a cluster with it where such reboots are likely and marks cannot be durable. See journal/voter-spread.md.
const SixVoters = "2-2-2"

// Settings are the fleet-wide choices about placement and speed.
type Settings struct {
	// SitesPerCell is how many sites' homes one cell stores. Zero is the default.
	SitesPerCell int `yaml:"sites_per_cell,omitempty"`
	// VoterSpread counts a quorum's voters in its own region and then in each backup region.
	VoterSpread string `yaml:"voter_spread,omitempty"`
	// TTL is that of sessions which name none. One below the default quickens elections too. Zero is the default.
	TTL time.Duration `yaml:"ttl,omitempty"`
}

// WithDefaults fills in the settings that are unset.
func (s Settings) WithDefaults() Settings {
	s.VoterSpread = cmp.Or(s.VoterSpread, defaultVoterSpread)
	return s
}

// SessionTTL is TTL, or the default.
func (s Settings) SessionTTL() time.Duration { return cmp.Or(s.TTL, limits.DefaultTTL) }

// Cells is how many cells a region with so many sites should have.
func (s Settings) Cells(sites int) int {
	each := cmp.Or(s.SitesPerCell, defaultSitesPerCell)
	return max(1, (sites+each-1)/each)
}

// Spread is VoterSpread as numbers, or nil if it is neither five voters with at most two in a region nor [SixVoters].
func (s Settings) Spread() []int {
	var spread []int
	total := 0
	for part := range strings.SplitSeq(s.VoterSpread, "-") {
		count, err := strconv.Atoi(part)
		if err != nil || count < 1 || count > votersPerRegion {
			return nil
		}
		spread = append(spread, count)
		total += count
	}
	if total != voters && s.VoterSpread != SixVoters {
		return nil
	}
	return spread
}

func (s Settings) validate(longestRoundTrip time.Duration) error {
	if s.SitesPerCell < 0 {
		return fmt.Errorf("sites_per_cell is %d: it must be at least 1, or 0 for the default", s.SitesPerCell)
	}
	if s.Spread() == nil {
		return fmt.Errorf("voter_spread is %q: it must add up to %d voters with at most %d in a region, such as %s, or be %s",
			s.VoterSpread, voters, votersPerRegion, defaultVoterSpread, SixVoters)
	}
	if s.TTL > limits.MaximumTTL || s.TTL%time.Millisecond != 0 {
		return fmt.Errorf("ttl is %v: it must be whole milliseconds, up to %v", s.TTL, limits.MaximumTTL)
	}
	if least := limits.LeastFleetTTL(longestRoundTrip); s.SessionTTL() < least {
		return fmt.Errorf("ttl is %v: with round trips of up to %v it must be at least %v", s.TTL, longestRoundTrip, least)
	}
	return nil
}
