package searchsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each image is copied while its rack has yet to be listed.
func TestAnOldDiskRevivesNoHostThatHasRetired(t *testing.T) {
	for name, retire := range map[string]func(u *unlisted){
		"once it was listed": func(u *unlisted) {
			u.CellsDown["r0"] = false
			u.Run(30 * time.Second)
			u.retire()
		},
		"just before its cut-off region rebooted twice": func(u *unlisted) {
			u.retire()
			for range 2 {
				for _, site := range u.Sites {
					u.reboot(site, site.kestrel().Outbox())
				}
				u.Run(5 * time.Second)
			}
			u.CellsDown["r0"] = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				u := newUnlisted(seed)
				image := u.home.kestrel().Outbox()
				retire(u)
				require.Empty(t, u.gaps(t), seed)
				u.reboot(u.home, image)
				require.Empty(t, u.gaps(t), seed)
			}
		})
	}
}

func TestAnOldDiskHidesNoHostThatIsSilent(t *testing.T) {
	for name, silence := range map[string]func(u *unlisted){
		"only the disk has it": func(u *unlisted) {
			u.at = nil
			u.Kill(u.home)
			u.Run(7 * time.Second)
			for _, site := range u.Sites {
				if site != u.home {
					u.reboot(site, site.kestrel().Outbox())
				}
			}
		},
		"it was listed": func(u *unlisted) {
			u.CellsDown["r0"] = false
			u.Run(30 * time.Second)
		},
		"only members know that it came back": func(u *unlisted) {
			u.CellsDown["r0"] = false
			u.Run(30 * time.Second)
			u.retire()
			u.Run(30 * time.Second)
			u.CellsDown["r0"], u.at = true, u.home
			u.Run(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				u := newUnlisted(seed)
				image := u.home.kestrel().Outbox()
				silence(u)
				u.at = nil
				u.reboot(u.home, image)
				u.Run(time.Duration(seed/2) * 10 * time.Second)
				u.CellsDown["r0"] = false
				u.neverHidden(t, u.members[0], 30*time.Second)
				require.Equal(t, []string{"r0/" + u.home.Name + " LOST_HOSTS"}, u.gaps(t), seed)
			}
		})
	}
}
