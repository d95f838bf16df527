package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

func TestARecoveryPassesAVouchOfAnyDate(t *testing.T) {
	change, err := attempt(&wire.Map{}, 1)
	require.NoError(t, err)
	require.GreaterOrEqual(t, change.FenceFloor, lease.HeadStart(time.Now().AddDate(500, 0, 0))+leap)
}
