package trail

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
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
