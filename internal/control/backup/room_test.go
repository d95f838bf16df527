package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
)

func TestARestoreThatCannotFitIsRefusedInItsDryRun(t *testing.T) {
	t.Parallel()
	server := kestrelv1.NewBackupClient(start(t, 1).Dial().Conn())
	try := func(home string, bytes uint64, earlier map[uint64]uint64) (*kestrelv1.Intake, error) {
		summary := &kestrelv1.BackupSummary{Homes: []*kestrelv1.BackupHome{{Name: home, Region: "r0", Records: 1, StoredBytes: bytes}}}
		return server.BeginRestore(t.Context(), &kestrelv1.BeginRestoreRequest{Source: 99, Summary: summary, Generation: 1, DryRun: true, EarlierBytes: earlier})
	}
	for _, home := range []string{"r0-s0", "added"} {
		_, err := try(home, 1<<55, nil)
		require.ErrorContains(t, err, "site r0-s0 is short of room")
		intake, err := try(home, 1000, nil)
		require.NoError(t, err)
		for cell := range intake.Bytes {
			intake.Bytes[cell] <<= 45
		}
		_, err = try(home, 1000, intake.Bytes)
		require.ErrorContains(t, err, "short of room", "the parts of a restore add up")
	}
}
