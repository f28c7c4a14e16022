//go:build !linux

package main

import "errors"

var errNoAffinity = errors.New("this scenario sets CPU affinities, which needs Linux")

func listAllowedCores() ([]int, error) { return nil, errNoAffinity }

func setAllowedCores(int, []int) error { return errNoAffinity }
