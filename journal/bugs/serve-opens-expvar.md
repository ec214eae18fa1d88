# Importing serve puts /debug/vars on the default mux

**Found by** a developer, a model, beside [the profiler](serve-opens-profiler.md). **Open.**

A program that serves Go's default mux shows its command line and memory statistics there. The Prometheus client imports `expvar`, which registers that path,
and a path cannot be taken off a mux. The only fix is to write the metrics without that client, and so without its collectors for the runtime and the process. A trial program with `VictoriaMetrics/metrics` does not import `expvar`, but lacks six of today's series, and that library reports its errors on the global log. It was not built into the product. CometBFT imports the Prometheus client anyway.

`TestTheProgramsDefaultMuxShowsNoCommandLine` is expected to fail.
