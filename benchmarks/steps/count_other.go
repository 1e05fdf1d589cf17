//go:build !linux || !amd64

package main

import "errors"

func countSteps(func(meter)) (figures, error) { return nil, errors.ErrUnsupported }
