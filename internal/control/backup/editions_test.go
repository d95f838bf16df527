package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/wire"
)

func TestOnlyAClustersFirstRestoreAddsQuotas(t *testing.T) {
	summary := &kestrelv1.BackupSummary{Incarnation: 1, Quotas: []*kestrelv1.Quota{{Prefix: "*/billing/", Records: new(uint64(2))}}}
	for restored, quotas := range map[uint64]int{0: 1, 99: 0} {
		root := &wire.Map{Incarnation: 2, Restored: restored, Quotas: &wire.Quotas{Version: 2}}
		change, err := planRestore(nil, root, &kestrelv1.BeginRestoreRequest{Source: 99, Generation: 2, Summary: summary})
		require.NoError(t, err)
		require.Len(t, change.Quotas.GetList(), quotas)
	}
}

func TestOnlyAHomeThatHasServedRecordsIsFilledByAnotherEdition(t *testing.T) {
	const source, floor = 99, 1 << 44
	earlier := stamp(source, floor) + 5
	require.True(t, filledBy(&wire.HomeState{Source: earlier, Records: 1}, source, floor, 6))
	require.False(t, filledBy(&wire.HomeState{Source: earlier, Records: 1}, source, floor, 0), "without its changes it is another backup")
	require.False(t, filledBy(&wire.HomeState{Source: earlier, Records: 1}, source, 2*floor, 6))
	require.False(t, filledBy(&wire.HomeState{Source: earlier, Records: 1, Restoring: true}, source, floor, 6))
	require.True(t, filledBy(&wire.HomeState{Source: earlier}, source, floor, 6), "clients have emptied it")
	leftEmpty := stamp(source, floor) + editionOf(&kestrelv1.BackupHome{Edition: 5})
	require.False(t, filledBy(&wire.HomeState{Source: leftEmpty}, source, floor, 6))
	require.True(t, filledBy(&wire.HomeState{Source: leftEmpty, Records: 1}, source, floor, 6))
}

func TestAnEmptiedHomeIsNotFilledAgainByAddingOrOmittingTheChanges(t *testing.T) {
	const source, floor = 99, 1 << 44
	for first, second := range map[uint64]uint64{0: 5, 5: 0} {
		emptied := &wire.HomeState{Source: stamp(source, floor) + first}
		require.ErrorContains(t, checkVacant(emptied, &kestrelv1.BackupHome{Records: 1, Edition: second}, source, floor), "new generation")
		require.NoError(t, checkVacant(emptied, &kestrelv1.BackupHome{Records: 1, Edition: second}, source, 2*floor))
		require.NoError(t, checkVacant(emptied, &kestrelv1.BackupHome{Records: 1, Edition: first}, source, floor), "a repeat leaves it alone")
	}
}

func TestAnEditionWithoutRecordsLeavesTheStampOfAnEmptiedHome(t *testing.T) {
	const source, floor = 99, 1 << 44
	require.True(t, keepsItsStamp(&wire.HomeState{Source: stamp(source, floor)}, source, floor))
	require.False(t, keepsItsStamp(&wire.HomeState{Source: stamp(source, floor), Restoring: true}, source, floor), "it has never served")
	require.False(t, keepsItsStamp(&wire.HomeState{Source: stamp(source, floor)}, source, 2*floor))
	require.False(t, keepsItsStamp(nil, source, floor))
}

func TestAnEmptiedHomeIsNotFilledAgainAfterItsRecovery(t *testing.T) {
	const source, floor, recovery = 99, 1 << 44, 1<<44 + leap
	recovered := &wire.HomeState{Source: stamp(77, recovery), Epoch: recovery}
	for _, edition := range []uint64{0, 5} {
		home := &kestrelv1.BackupHome{Records: 1, Edition: edition}
		require.ErrorContains(t, checkVacant(recovered, home, source, floor), "new generation")
		require.NoError(t, checkVacant(recovered, home, source, 2*floor))
		require.NoError(t, checkVacant(&wire.HomeState{Source: lostRecords, Epoch: recovery, Restoring: true}, home, source, floor), "no copy survived")
		require.NoError(t, checkVacant(&wire.HomeState{Source: givenUp, Epoch: recovery + 1}, home, source, floor), "it was opened without a copy")
	}
	require.True(t, keepsItsStamp(recovered, source, floor))
}
