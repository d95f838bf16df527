package mapfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/wire"
)

func TestDamagedNewerAndForeignFilesAreToldApart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "maps")
	if err := Write(path, "id", directory.Founding(topologytest.Reference(1, 1))...); err != nil {
		t.Fatal(err)
	}
	good, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := Read(path, "another"); !errors.Is(err, ErrForeign) {
		t.Error(err)
	}
	for bit := range 8 * len(good) {
		damaged := slices.Clone(good)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decode(damaged, &wire.SavedMaps{}); err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("bit %d: %v", bit, err)
		}
	}
	flipped := slices.Clone(good)
	flipped[len(good)/2] ^= 1
	for name, data := range map[string][]byte{"empty": nil, "short": good[:len(good)-9], "flipped": flipped, "newer": wire.Encode(&wire.SavedMaps{Format: 2})} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, err := Read(path, "id"); err == nil || errors.Is(err, ErrDamaged) == (name == "newer") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// BenchmarkStart is what a node of a fleet of 3,000 sites does with its maps when it starts.
func BenchmarkStart(b *testing.B) {
	fleet := topologytest.Fleet(slices.Repeat([]int{200}, 15), func(a, b int) time.Duration { return time.Duration(b - a) })
	path := filepath.Join(b.TempDir(), "founding")
	if err := Write(path, "id", directory.Founding(fleet)...); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		maps, _, err := Read(path, "id")
		if err != nil {
			b.Fatal(err)
		}
		atlas, _ := directory.Atlas{}.With(maps...)
		atlas.Topology(fleet)
		b.ReportMetric(float64(atlas[1].SizeVT()), "region-map-bytes")
		b.ReportMetric(float64(atlas.Root().SizeVT()), "root-map-bytes")
	}
}
