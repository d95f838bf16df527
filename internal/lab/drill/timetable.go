package drill

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/load"
)

// UnixTime is the time so many seconds after 1970.
func UnixTime(seconds float64) time.Time { return history.Time(seconds * 1e6).Instant() }

// AskTimes gets the time of each moment by printing its name as a line, and reading a line with
// seconds since 1970. Whoever runs the machines can then go on as soon as the slowest is ready.
func AskTimes(in io.Reader, out io.Writer) func(context.Context, load.Moment) (time.Time, error) {
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(in); scanner.Scan(); {
			lines <- strings.TrimSpace(scanner.Text())
		}
	}()
	return func(ctx context.Context, moment load.Moment) (time.Time, error) {
		if _, err := fmt.Fprintln(out, moment); err != nil {
			return time.Time{}, err
		}
		select {
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("waiting for the time of the %s: %w", moment, context.Cause(ctx))
		case line := <-lines:
			seconds, err := strconv.ParseFloat(line, 64)
			if err != nil || !(seconds > 0 && seconds < math.MaxUint32) {
				return time.Time{}, fmt.Errorf("the time of the %s must be a line with seconds since 1970, not %q", moment, line)
			}
			return UnixTime(seconds), nil
		}
	}
}
