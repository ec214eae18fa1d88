# Importing `serve` opened the profiler on the program's own port

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A program with a port on Go's default mux served its stacks, heap and command line with no token.

## Cause

The API imported `net/http/pprof`, which registers itself on that mux.

## Fix

The API serves profiles from `runtime/pprof` and `runtime/trace`. The Prometheus client imported `expvar`, which [put `/debug/vars` there too](serve-opens-expvar.md).

## Test

`TestTheProfilerIsOnlyOnTheAPI`, which failed before.

## Other options, and wrong guesses

Importing the package only in the command would have ended `serve.Config.Pprof`.

## Cost

The index is a JSON list, and named profiles no longer take `seconds`. Use `go tool pprof -base` for a difference.
