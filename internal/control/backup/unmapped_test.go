package backup_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
)

// moveToUnmappedCell moves r0-s0 to the new cell-1-2, and then loses the old cell, its region's quorum and some other groups.
// Every site is left with its maps from before, as if gossip had reached none of them, and the root's voters were all new.
func (o *operator) moveToUnmappedCell(alsoLost ...group.ID) {
	o.put(o.session(client.Controller{Name: "writer"}), "r0-s0/key", []byte("moved"))
	var oldMaps []byte
	o.await("the maps to be saved", func() bool {
		oldMaps, _ = os.ReadFile(filepath.Join(o.At.DataDir, "maps"))
		return oldMaps != nil
	})
	o.Expect(0, "", "admin", "grow", "r0", "2")
	o.await("the move", func() bool { _, exit := o.Run("admin", "move-home", "r0-s0", "cell-1-2"); return exit == 0 })
	for _, site := range o.Sites {
		site.Pause()
	}
	for _, site := range o.Sites {
		site.Kill()
		require.NoError(o.T, os.WriteFile(filepath.Join(site.DataDir, "maps"), oldMaps, 0o600))
		for _, id := range append(alsoLost, group.Cell(1, 1), group.Region(1)) {
			require.NoError(o.T, os.RemoveAll(filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(id)))))
		}
	}
	require.NoError(o.T, o.Start())
	o.await("the other groups", func() bool {
		_, exit := o.Run("list", "r2-s0/")
		return exit == 0 && o.groups()["root"].GetLeader() != "" && o.groups()["region-2"].GetLeader() != ""
	})
}

func (o *operator) confirm(plan string, cells ...string) string {
	o.T.Helper()
	args := append([]string{"admin", "recover-cell"}, cells...)
	file := filepath.Join(o.T.TempDir(), "salvage")
	return o.Expect(0, "recovered", append(args, "--confirm", tokenInPlan.FindStringSubmatch(plan)[1], "--save", file)...)
}

func TestARecoveryAsksALiveCellThatNoMapNames(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	o.moveToUnmappedCell()
	plan := o.plan("cell-1-1")
	require.NotContains(t, plan, "loses ALL", "cell-1-2 serves the home")
	o.confirm(plan, "cell-1-1")
	o.Expect(0, "moved", "get", "r0-s0/key")
}

func TestARecoveryWaitsForASilentCellThatNoMapNames(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	o.moveToUnmappedCell(group.Cell(1, 2))
	o.Expect(4, "admin recover-cell cell-1-1 cell-1-2", "admin", "recover-cell", "cell-1-1")

	// Nothing says where it ran, so it may be on any site that is silent.
	o.Sites[2].Kill()
	var plan string
	o.await("a plan", func() bool {
		var exit int
		plan, exit = o.Run("admin", "recover-cell", "cell-1-1", "cell-1-2")
		return exit == 0
	})
	require.Contains(t, plan, "home r0-s0 loses ALL its records")
	require.Contains(t, o.confirm(plan, "cell-1-1", "cell-1-2"), "they may serve a retired cell: r2-s0")
	o.requireClosed("r0-s0/key")
}

// This is a known issue. A home may have just moved to the other cell, which would then serve it behind a cut.
func TestARecoveryIsStillRefusedWhileAnUnrelatedCellIsDown(t *testing.T) {
	t.Parallel()
	o := start(t, 1, 1, 1)
	o.moveToUnmappedCell(group.Cell(2, 1))
	o.await("a refusal that names only the unrelated cell", func() bool {
		said, exit := o.Run("admin", "recover-cell", "cell-1-1")
		require.NotZero(t, exit, said)
		return exit == 4 && strings.Contains(said, "admin recover-cell cell-1-1 cell-2-1")
	})
}
