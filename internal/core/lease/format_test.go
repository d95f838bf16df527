package lease

import (
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// summary is a digest of a command's results, and of what reads and streams show after it.
func (c *testCell) summary(answer []byte) string {
	var results wire.Results
	require.NoError(c.t, results.UnmarshalVT(answer))
	var seen []any
	for _, r := range results.Results {
		seen = append(seen, int32(r.Code), r.Versions, r.Grant.GetFence(), r.Attachment, r.Newest, r.Count, r.Owner)
	}
	listed, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Values: true}}})
	for _, r := range listed.Records {
		seen = append(seen, r.Key, r.Value, r.Version, r.Owner, r.Fence, r.Bundle, r.Pool, r.Queue, c.records.find(r.Key).origin)
	}
	for _, session := range slices.Clone(c.attached) {
		stream, _ := c.streamed(uint64(session.id), session.Attachment, 0)
		for _, g := range stream.Grants {
			seen = append(seen, session.id, int32(g.Kind), g.Key, g.Fence, g.Acquire, g.Recalled, g.Repeated)
		}
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendln(nil, seen...)))
}

// replay applies a release's file of random logs, a paragraph each, and returns the cells. A line is
// the summary that the release gave after a command, and the command.
func replay(t *testing.T, release string, format replica.Format) (cells []*testCell) {
	file, err := os.Open("testdata/log-" + release + ".gz")
	require.NoError(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	text, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	for number, log := range strings.Split(strings.TrimSuffix(string(text), "\n\n"), "\n\n") {
		c := newCell(t)
		for line := range strings.SplitSeq(log, "\n") {
			want, encoded, _ := strings.Cut(line, " ")
			command, err := base64.StdEncoding.DecodeString(encoded)
			require.NoError(t, err)
			c.last++
			c.SetFormat(format)
			require.Equal(t, want, c.summary(c.Apply(c.last, command, true)), "log %d, entry %d", number, c.last)
		}
		cells = append(cells, c)
	}
	return cells
}

func TestEntriesOf070KeepTheirMeaning(t *testing.T) {
	require.NotEmpty(t, replay(t, "0.7.0", replica.Format070))
}

func TestEntriesOf060KeepTheirMeaning(t *testing.T) {
	require.NotEmpty(t, replay(t, "0.6.0", replica.Format060))
}

func TestEntriesOf050KeepTheirMeaning(t *testing.T) {
	require.NotEmpty(t, replay(t, "0.5.0", replica.Format050))
}

func TestEntriesOf040KeepTheirMeaning(t *testing.T) {
	require.NotEmpty(t, replay(t, "0.4.0", replica.Format040))
}

func TestEntriesOf030KeepTheirMeaning(t *testing.T) {
	for _, c := range replay(t, "0.3.0", replica.Format030) {
		// A replica that saved these entries before its upgrade has none of what later formats keep.
		for _, r := range c.allRecords() {
			require.Zero(t, r.acquired+uint64(r.lastOwner), r.key)
			require.False(t, r.provisional || r.gathering || r.together || r.next.handed || r.next.inherits, r.key)
		}
	}
}
