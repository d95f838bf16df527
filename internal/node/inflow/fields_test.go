package inflow

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
)

func decodeReport(data []byte) (*kestrelv1.ReportRequest, error) {
	report := &kestrelv1.ReportRequest{}
	if _, err := weigh(data, report); err != nil {
		return report, err
	}
	return report, kestrelv1.Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, report)
}

func TestWhatCannotBeCountedIsNotDecoded(t *testing.T) {
	// A report's hosts and a host's attributes are both field 2.
	second := func(content ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, 2, protowire.BytesType), slices.Concat(content...))
	}
	oddTag := append(protowire.AppendVarint(nil, (1<<32+1000)<<3), 0)
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 100))
	for name, data := range map[string][]byte{
		"hosts behind a tag past 32 bits": slices.Concat(oddTag, bytes.Repeat(second(), MaxFields+1)),
		"the same within a host":          second(oddTag, bytes.Repeat(second(), MaxFields+1)),
		"a key that outruns its entry":    second(second([]byte{1<<3 | byte(protowire.BytesType), 100}), padding),
		"a key disguised as a number":     second(second([]byte{1<<3 | byte(protowire.VarintType), 100}), padding),
	} {
		report, err := decodeReport(data)
		require.ErrorIs(t, err, errMalformed, name)
		require.Empty(t, report.Hosts, name)
	}

	sound := &kestrelv1.ReportRequest{Hosts: []*kestrelv1.HostReport{{Attrs: map[string]float64{"a": 1}, Labels: map[string]string{"b": "c"}}}}
	data, err := proto.Marshal(sound)
	require.NoError(t, err)
	report, err := decodeReport(append(data, padding...))
	require.NoError(t, err)
	require.True(t, proto.Equal(sound.Hosts[0], report.Hosts[0]))
}

func TestAnErrorThatQuotesALargeRequestIsAbridged(t *testing.T) {
	message := "the name " + strings.Repeat("é", 1<<20) + " is unknown"
	for code, err := range map[codes.Code]error{
		codes.InvalidArgument: kestrelv1.Failure_INVALID.Status(message).Err(),
		codes.NotFound:        status.Error(codes.NotFound, message),
	} {
		short := status.Convert(Abridge(err))
		require.Equal(t, code, short.Code())
		require.Len(t, short.Details(), len(status.Convert(err).Details()))
		require.Regexp(t, `^the name é+ \.\.\. é+ is unknown$`, short.Message())
		require.Less(t, proto.Size(short.Proto()), 3*maxErrorBytes)
	}
}
