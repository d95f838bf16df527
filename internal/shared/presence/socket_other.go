//go:build !linux

package presence

import (
	"errors"
	"os"
)

func bind(Name) (*os.File, error) { return nil, errors.ErrUnsupported }

func look(Name) State { return Unknown }
