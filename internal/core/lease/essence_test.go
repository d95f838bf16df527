package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestARecordsEssenceIsWhatCallersSeeWhicheverReleaseSavedIt(t *testing.T) {
	essence := func(change func(*wire.SavedRecord)) string {
		saved := &wire.SavedRecord{Version: 3, Fence: 7, Owner: &wire.Claim{Session: 1}, Pool: "p"}
		change(saved)
		return string(New().Essence(nil, recordPrefix+"h/k", wire.Encode(saved)))
	}
	usual := essence(func(*wire.SavedRecord) {})
	require.Equal(t, usual, essence(func(r *wire.SavedRecord) { r.ValueBytes, r.Episode, r.Owner.Attachment = new(uint32(5)), 2, 9 }))
	for name, change := range map[string]func(*wire.SavedRecord){
		"version": func(r *wire.SavedRecord) { r.Version++ },
		"fence":   func(r *wire.SavedRecord) { r.Fence++ },
		"owner":   func(r *wire.SavedRecord) { r.Owner = nil },
		"queue":   func(r *wire.SavedRecord) { r.Queue = []*wire.Claim{{Session: 2}} },
		"labels":  func(r *wire.SavedRecord) { r.Bundle, r.Pool = "p", "" },
	} {
		require.NotEqual(t, usual, essence(change), name)
	}
}
