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
	defaultCluster = "kestrel"

	// After a region's loss all of a cell's values pass through each surviving voter twice, so cells are small. With five
	// sites to a cell each site has one replica, and smaller cells would take no work off any. See journal/cells-of-five.md.
	defaultSitesPerCell = 5

	votersPerRegion = 2
)

// The spreads of a cluster whose topology names none. See journal/witness.md.
const (
	// SixVoters outlive the loss of any region and a reboot at the same moment. The last is a witness.
	SixVoters = "2-2-2"
	// FiveVoters are for fleets that lack the sites for six, and for those that were founded with five.
	FiveVoters = "2-2-1"
)

// Settings are the fleet-wide choices about placement and speed.
type Settings struct {
	// SitesPerCell is how many sites' homes one cell stores. Zero is the default.
	SitesPerCell int `yaml:"sites_per_cell,omitempty"`
	// VoterSpread counts a quorum's voters in its own region and then in each backup region. Empty leaves it to their number.
	VoterSpread string `yaml:"voter_spread,omitempty"`
	// TTL is that of sessions which name none. One below the default quickens elections too. Zero is the default.
	TTL time.Duration `yaml:"ttl,omitempty"`
}

// For fills in the spread of a cluster with so many voters, unless one is named.
func (s Settings) For(voters int) Settings {
	usual := FiveVoters
	if voters == 6 {
		usual = SixVoters
	}
	s.VoterSpread = cmp.Or(s.VoterSpread, usual)
	return s
}

// SessionTTL is TTL, or the default.
func (s Settings) SessionTTL() time.Duration { return cmp.Or(s.TTL, limits.DefaultTTL) }

// Cells is how many cells a region with so many sites should have.
func (s Settings) Cells(sites int) int {
	each := cmp.Or(s.SitesPerCell, defaultSitesPerCell)
	return max(1, (sites+each-1)/each)
}

// Spread is VoterSpread as numbers, or nil unless it is five or six voters with at most two in a region.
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
	if total != 5 && total != 6 {
		return nil
	}
	return spread
}

// Voters is the sum of the spread, or zero if none is named.
func (s Settings) Voters() (voters int) {
	for _, count := range s.Spread() {
		voters += count
	}
	return voters
}

// CheckSpread refuses a spread that is named and that no cluster can have.
func (s Settings) CheckSpread() error {
	if s.VoterSpread != "" && s.Spread() == nil {
		return fmt.Errorf("voter_spread is %q: it must add up to 5 or 6 voters with at most %d in a region, such as %s or %s",
			s.VoterSpread, votersPerRegion, FiveVoters, SixVoters)
	}
	return nil
}

func (s Settings) validate(longestRoundTrip time.Duration) error {
	if s.SitesPerCell < 0 {
		return fmt.Errorf("sites_per_cell is %d: it must be at least 1, or 0 for the default", s.SitesPerCell)
	}
	if err := s.CheckSpread(); err != nil {
		return err
	}
	if s.TTL > limits.MaximumTTL || s.TTL%time.Millisecond != 0 {
		return fmt.Errorf("ttl is %v: it must be whole milliseconds, up to %v", s.TTL, limits.MaximumTTL)
	}
	if least := limits.LeastFleetTTL(longestRoundTrip); s.SessionTTL() < least {
		return fmt.Errorf("ttl is %v: with round trips of up to %v it must be at least %v", s.TTL, longestRoundTrip, least)
	}
	return nil
}
