package httpapi

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"strconv"
	"time"

	"github.com/larkcast/larkcast"
)

// addProfiler serves what `go tool pprof` and `go tool trace` read. Importing net/http/pprof instead
// would open the profiler on the default mux of every program that embeds the API.
func addProfiler(mux *http.ServeMux) {
	mux.Handle("/debug/pprof/{$}", endpoint(listProfiles))
	mux.Handle("/debug/pprof/{name}", endpoint(writeProfile).taking([]string{"debug", "gc"}))
	mux.Handle("/debug/pprof/profile", recording("30", pprof.StartCPUProfile, pprof.StopCPUProfile))
	mux.Handle("/debug/pprof/trace", recording("1", trace.Start, trace.Stop))
}

func listProfiles(w http.ResponseWriter, _ *http.Request) error {
	names := []string{"profile", "trace"}
	for _, p := range pprof.Profiles() {
		names = append(names, p.Name())
	}
	return reply(w, http.StatusOK, names)
}

func writeProfile(w http.ResponseWriter, r *http.Request) error {
	profile := pprof.Lookup(r.PathValue("name"))
	if profile == nil {
		return fmt.Errorf("there is no profile %q: %w", r.PathValue("name"), larkcast.ErrNotFound)
	}
	debug, err := strconv.Atoi(cmp.Or(r.Form.Get("debug"), "0"))
	if err != nil {
		return invalid("debug is a number")
	}
	if r.Form.Get("gc") == "1" {
		runtime.GC()
	}
	_ = profile.WriteTo(w, debug) // a client that has gone can be told nothing
	return nil
}

// recording runs a recorder for the seconds that the request names.
func recording(defaultSeconds string, start func(io.Writer) error, stop func()) endpoint {
	return endpoint(func(w http.ResponseWriter, r *http.Request) error {
		length, err := time.ParseDuration(cmp.Or(r.Form.Get("seconds"), defaultSeconds) + "s")
		if err != nil || length <= 0 {
			return invalid("seconds is a positive number")
		}
		if err := start(w); err != nil {
			return &Problem{Code: "busy", Message: err.Error()}
		}
		defer stop()
		select {
		case <-time.After(length):
		case <-r.Context().Done():
		}
		return nil
	}).taking([]string{"seconds"})
}
