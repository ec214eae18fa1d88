# Importing serve puts /debug/vars on the default mux

**Found by** a developer, a model, beside [the profiler](serve-opens-profiler.md). **Open.**

A program that serves Go's default mux shows its command line and memory statistics there. The Prometheus client imports `expvar`, which registers that path,
and a path cannot be taken off a mux. The only fix is to write the metrics without that client, and so without its collectors for the runtime and the process. That has not been tried.

`TestTheProgramsDefaultMuxShowsNoCommandLine` is expected to fail.
