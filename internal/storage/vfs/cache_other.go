//go:build !linux

package vfs

import "os"

func uncache(*os.File, int64, int64) {}

func beginWriteback(*os.File, int64, int64) {}
