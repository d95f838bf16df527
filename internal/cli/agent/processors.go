package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/shirou/gopsutil/v4/cpu"
)

// measureProcessors returns how busy the processors that this process may use have been since the
// last call, in per cent, and their number.
func measureProcessors(ctx context.Context) (percent, cores float64, err error) {
	busy, busyErr := cpu.PercentWithContext(ctx, 0, true)
	processors, namesErr := cpu.TimesWithContext(ctx, true)
	if err := errors.Join(busyErr, namesErr); err != nil {
		return 0, 0, fmt.Errorf("measure the CPU: %w", err)
	}
	return averageAllowed(processors, busy, allowedProcessors())
}

// averageAllowed goes by the processors' names, since those that are offline leave gaps.
func averageAllowed(processors []cpu.TimesStat, busy []float64, allowed func(number int) bool) (percent, cores float64, err error) {
	for i, processor := range processors[:min(len(processors), len(busy))] {
		var number int
		if _, err := fmt.Sscanf(processor.CPU, "cpu%d", &number); err == nil && allowed(number) {
			percent, cores = percent+busy[i], cores+1
		}
	}
	if cores == 0 {
		// A container's /proc may list just its own processors, under new numbers.
		for _, each := range busy {
			percent, cores = percent+each, cores+1
		}
	}
	if cores == 0 {
		return 0, 0, errors.New("measure the CPU: the system lists no processor")
	}
	return percent / cores, cores, nil
}
