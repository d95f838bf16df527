package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkTable times each step of 100 rows on their way to a caller.
func BenchmarkTable(b *testing.B) {
	var builder Builder
	rows := make([]Row, 100)
	for i := range rows {
		attrs := map[string]float64{
			"cpu": float64(rand.IntN(10000)) / 100, "ram_free": float64(rand.IntN(1<<24) * pageBytes), "disk_free": float64(rand.IntN(1<<27) * pageBytes),
		}
		rows[i] = builder.Row(fmt.Sprint("host-", 1000*i), attrs, map[string]string{"arch": "amd64", "tier": fmt.Sprint(rand.IntN(3))})
	}
	data := Encode(rows, 0)
	rows, _ = Decode(data, 0)
	for name, step := range map[string]func(){
		"Encode":       func() { Encode(rows, 0) },
		"Decode":       func() { _, _ = Decode(data, 0) },
		"DecodeBlocks": func() { _, _ = DecodeBlocks(data, 0) },
		"Find": func() {
			for i := range rows {
				rows[i].Find("ram_free")
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
