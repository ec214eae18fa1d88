package larkcast

import (
	"reflect"
	"runtime/debug"
	"sync"
)

// Version returns the version of this module that the Go tool recorded in the running program:
// a tag, or a pseudo-version that names the commit.
func Version() string { return version() }

var version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, module := range append(build.Deps, &build.Main) {
			if module.Path == reflect.TypeFor[Node]().PkgPath() && module.Version != "" {
				return module.Version
			}
		}
	}
	return "(devel)"
})
