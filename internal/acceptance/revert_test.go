package acceptance

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestOnlyAnOperatorRevertsAndOnlyUnderThePrefixThatItNames(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})}
	tenant := filepath.Join(t.TempDir(), "identity")
	u.start(launchtest.Binary(t), "cert", "issue", "controller/billing", "--prefix", "r0-s0/", "--dir", string(u.Files), "--out", tenant).exits(0)
	recreate := func(identity, prefix string) error {
		config, err := client.LoadIdentity(identity)
		require.NoError(t, err)
		const emptyDigest = 0xef46db3751d8e999
		unit := &kestrelv1.RevertStep_Unit{Records: []*kestrelv1.Reversal{{Key: "r0-s0/billing/1", Wanted: &kestrelv1.Reversal_Wanted{Digest: emptyDigest}}}}
		step := &kestrelv1.RevertStep{Home: "r0-s0", Action: kestrelv1.RevertStep_APPLY, Units: []*kestrelv1.RevertStep_Unit{unit}}
		_, err = kestrelv1.NewBackupClient(u.dial(0, client.WithTLS(config)).Conn()).Revert(t.Context(), &kestrelv1.RevertRequest{Prefix: prefix, Step: step})
		return client.ReadError(err)
	}
	o := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[0]}
	require.ErrorIs(t, recreate(tenant, "r0-s0/"), client.ErrDenied)
	require.ErrorIs(t, recreate(u.Files.Operator(), "r0-s0/radio/"), client.ErrInvalid)
	o.Expect(6, "", "get", "r0-s0/billing/1", "--identity", tenant)
	require.NoError(t, recreate(u.Files.Operator(), "*/billing/"))
	o.Expect(0, "version=1", "get", "r0-s0/billing/1", "--identity", tenant)
}
