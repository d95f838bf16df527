package trail

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

func TestEveryEventIsWrittenOrCountedWithinTheRate(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			trail := New(slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelError})), prometheus.NewRegistry())
			const seconds, perSecond = 5, 4000
			random := rand.New(rand.NewPCG(seed, 0))
			crowd := []int{1, 3, maxIdentities - 1, 1000}[seed%4]
			for range seconds {
				for range perSecond {
					trail.Deny(fmt.Sprint("controller/", random.IntN(crowd)), "", "flood")
				}
				trail.Deny("controller/quiet", "", "rare")
				trail.Note(Change, "operator/admin", "", func() (string, string) { return "change", "ok" })
				time.Sleep(time.Second)
			}
			time.Sleep(sumUpAfter)
			synctest.Wait()

			written, omitted, lines := map[string]int{}, 0, 0
			for text := range bytes.Lines(log.Bytes()) {
				var line struct {
					Action  string
					Omitted int
				}
				require.NoError(t, json.Unmarshal(text, &line))
				written[line.Action]++
				omitted, lines = omitted+line.Omitted, lines+1
			}
			require.Equal(t, seconds*(perSecond+1), written["flood"]+written["rare"]+omitted, "seed %d", seed)
			require.Equal(t, seconds, written["change"])
			require.LessOrEqual(t, lines, min(crowd, maxIdentities+1)*(linesAtOnce+seconds*(linesPerSecond+1))+2*seconds)
			if crowd < maxIdentities {
				require.Equal(t, seconds, written["rare"])
			}
		})
	}
}

func TestALineHasNoValueOrToken(t *testing.T) {
	page := &kestrelv1.RestorePageRequest{Source: 7, Page: &kestrelv1.BackupPage{Records: []*kestrelv1.BackupRecord{{Key: "a/b", Value: []byte("secret")}}}}
	require.Equal(t, " source=7", fields(page.ProtoReflect()))
	require.Equal(t, " undo=true", fields((&kestrelv1.DrainRequest{Session: "secret", Undo: true}).ProtoReflect()))
}

func textTrail() (*Trail, *bytes.Buffer) {
	log := &bytes.Buffer{}
	return New(slog.New(slog.NewTextHandler(log, nil)), prometheus.NewRegistry()), log
}

func TestEachChangeHasALineBeforeItTakesEffect(t *testing.T) {
	trail, log := textTrail()
	registrar := &Registrar{Trail: trail}
	ctx := auth.With(t.Context(), auth.Identity{Role: auth.RoleOperator, Name: "admin", Withdrawn: func() bool { return false }})
	for method, request := range map[string]any{
		kestrelv1.Admin_SetQuota_FullMethodName:         &kestrelv1.SetQuotaRequest{},
		kestrelv1.Ownership_Drain_FullMethodName:        &kestrelv1.DrainRequest{Session: "secret"},
		kestrelv1.Ownership_CloseSession_FullMethodName: &kestrelv1.CloseSessionRequest{Session: "secret"},
	} {
		require.True(t, changes(method), method)
		for range 3 {
			log.Reset()
			_, err := registrar.intercept(ctx, request, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
				require.Contains(t, log.String(), shortName(method)+" outcome=begun")
				return request, nil
			})
			require.NoError(t, err)
			require.Contains(t, log.String(), shortName(method)+" outcome=ok")
		}
	}
}

func TestALongActionLosesNoItem(t *testing.T) {
	trail, log := textTrail()
	var items []string
	for i := range 256 {
		items = append(items, fmt.Sprintf("put home/%s %d.", strings.Repeat("é", i), i))
	}
	trail.Note(Record, "operator/admin", "", func() (string, string) { return strings.Join(items, ", "), "asked" })
	for _, item := range items {
		require.Contains(t, log.String(), item)
	}
	for line := range strings.Lines(log.String()) {
		require.Less(t, len(line), 2*maxTextBytes)
	}
}

func TestAStopCountsWhatWasOmitted(t *testing.T) {
	trail, log := textTrail()
	synctest.Test(t, func(*testing.T) {
		for range linesAtOnce + 7 {
			trail.Deny("viewer/noc", "", "read")
		}
		trail.Flush()
	})
	require.Contains(t, log.String(), "omitted=7")
}

func TestARestoresPageThatFailsHasALineAndSoHasTheNext(t *testing.T) {
	trail, log := textTrail()
	registrar := &Registrar{Trail: trail}
	ctx := auth.With(t.Context(), auth.Identity{Role: auth.RoleOperator, Name: "admin"})
	restore := func(outcome error) string {
		log.Reset()
		info := &grpc.UnaryServerInfo{FullMethod: kestrelv1.Backup_RestorePage_FullMethodName}
		_, _ = registrar.intercept(ctx, &kestrelv1.RestorePageRequest{}, info, func(context.Context, any) (any, error) { return nil, outcome })
		return log.String()
	}
	require.Contains(t, restore(nil), "outcome=ok")
	require.Empty(t, restore(nil))
	require.Contains(t, restore(context.Canceled), "canceled")
	require.Contains(t, restore(nil), "outcome=ok")
}
