# Importing serve puts /debug/vars on the default mux

**Found by** a developer, a model, beside [the profiler](serve-opens-profiler.md). **Fixed.**

A program that serves Go's default mux shows its command line and memory statistics there. The Prometheus client imports `expvar`, which registers that path,
and a path cannot be taken off a mux. The only fix is to write the metrics without that client, and so without its collectors for the runtime and the process. A trial program with `VictoriaMetrics/metrics` does not import `expvar`, but lacks six of today's series, and that library reports its errors on the global log. It was not built into the product. CometBFT imports the Prometheus client anyway.

The metrics are now written without a client: 60 lines for the text format, and 120 for the runtime and the process, from `runtime/metrics` and `procfs`.
A test compares them with what the Prometheus client gives in the same process, and finds all of its 38 names with their types. `runtime.ReadMemStats` would have been shorter,
but it stops the program, and anybody may scrape. The cost: no protobuf format, and on macOS no memory or open files of the process. A program that embeds the CometBFT connector still gets the path from CometBFT.
