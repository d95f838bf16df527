package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRenoRunsOnlyAPathThatHasGrownToItsStatedLength(t *testing.T) {
	const ms = 1000
	for name, c := range map[string]struct {
		info unix.TCPInfo
		want congestion
	}{
		"as stated":                {unix.TCPInfo{Min_rtt: 80 * ms, Rtt: 85 * ms}, restartedBBR},
		"shorter than stated":      {unix.TCPInfo{Min_rtt: 10 * ms, Rtt: 12 * ms}, restartedBBR},
		"grown":                    {unix.TCPInfo{Min_rtt: 12 * ms, Rtt: 85 * ms}, reno},
		"grown, with false alarms": {unix.TCPInfo{Min_rtt: 12 * ms, Rtt: 85 * ms, Data_segs_out: 500, Total_retrans: 9, Dsack_dups: 8}, reno},
		"grown and lossy":          {unix.TCPInfo{Min_rtt: 12 * ms, Rtt: 85 * ms, Data_segs_out: 500, Total_retrans: 5}, measuringBBR},
		"full":                     {unix.TCPInfo{Min_rtt: 80 * ms, Rtt: 500 * ms}, measuringBBR},
		"full and near":            {unix.TCPInfo{Min_rtt: 50, Rtt: 85 * ms}, measuringBBR},
	} {
		require.Equal(t, c.want, chooseCongestion(&c.info, 80*time.Millisecond), name)
	}
}
