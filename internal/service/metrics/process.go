package metrics

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// These metrics have the names that Prometheus's Go client gives them, which dashboards for any Go program expect.

func (p page) goRuntime() {
	p.gauge("go_info", "Always 1.", 1, "version", runtime.Version())
	p.gauge("go_goroutines", "Goroutines that exist.", float64(runtime.NumGoroutine()))
	threads, _ := runtime.ThreadCreateProfile(nil)
	p.gauge("go_threads", "Threads that were created.", float64(threads))
	p.gauge("go_sched_gomaxprocs_threads", "GOMAXPROCS.", float64(runtime.GOMAXPROCS(0)))
	settings := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(settings)
	p.gauge("go_gc_gogc_percent", "GOGC.", float64(settings[0].Value.Uint64()))
	p.gauge("go_gc_gomemlimit_bytes", "GOMEMLIMIT.", float64(settings[1].Value.Uint64()))

	const pauses, quarters = "go_gc_duration_seconds", 4
	gc := debug.GCStats{PauseQuantiles: make([]time.Duration, quarters+1)}
	debug.ReadGCStats(&gc)
	var lines []string
	for i, pause := range gc.PauseQuantiles {
		lines = append(lines, sample(pauses, pause.Seconds(), "quantile", number(float64(i)/quarters)))
	}
	lines = append(lines, sample(pauses+"_sum", gc.PauseTotal.Seconds()), sample(pauses+"_count", float64(gc.NumGC)))
	p.add(pauses, "summary", "How long garbage collections stopped the program.", lines...)
	p.gauge("go_memstats_last_gc_time_seconds", "When the last garbage collection ended, since 1970.", float64(gc.LastGC.UnixNano())/1e9)
}

// goMemory gives the fields of runtime.MemStats. It takes them from runtime/metrics, since runtime.ReadMemStats stops the program.
func (p page) goMemory() {
	var samples []metrics.Sample
	for _, d := range metrics.All() {
		if d.Kind == metrics.KindUint64 {
			samples = append(samples, metrics.Sample{Name: d.Name})
		}
	}
	metrics.Read(samples)
	value := map[string]float64{}
	for _, s := range samples {
		value[s.Name] = float64(s.Value.Uint64())
	}
	class := func(name string) float64 { return value["/memory/classes/"+name+":bytes"] }
	gauge := func(name, help string, v float64) { p.gauge("go_memstats_"+name, help, v) }

	tiny := value["/gc/heap/tiny/allocs:objects"]
	p.counter("go_memstats_alloc_bytes_total", "Bytes ever allocated on the heap.", value["/gc/heap/allocs:bytes"])
	p.counter("go_memstats_mallocs_total", "Objects ever allocated on the heap.", value["/gc/heap/allocs:objects"]+tiny)
	p.counter("go_memstats_frees_total", "Objects ever freed.", value["/gc/heap/frees:objects"]+tiny)
	gauge("heap_objects", "Objects on the heap.", value["/gc/heap/objects:objects"])
	gauge("next_gc_bytes", "The heap's size at which the next garbage collection is to end.", value["/gc/heap/goal:bytes"])
	inUse, idle := class("heap/objects")+class("heap/unused"), class("heap/released")+class("heap/free")
	gauge("alloc_bytes", "Bytes of the objects on the heap.", class("heap/objects"))
	gauge("heap_alloc_bytes", "The same as go_memstats_alloc_bytes.", class("heap/objects"))
	gauge("heap_inuse_bytes", "Bytes of the heap's spans that hold objects.", inUse)
	gauge("heap_idle_bytes", "Bytes of the heap's other spans.", idle)
	gauge("heap_released_bytes", "Idle bytes that the system has got back.", class("heap/released"))
	gauge("heap_sys_bytes", "Bytes mapped for the heap.", inUse+idle)
	gauge("stack_inuse_bytes", "Bytes of goroutines' stacks.", class("heap/stacks"))
	gauge("stack_sys_bytes", "Bytes mapped for all stacks.", class("heap/stacks")+class("os-stacks"))
	for _, kind := range []string{"mspan", "mcache"} {
		used := class("metadata/" + kind + "/inuse")
		gauge(kind+"_inuse_bytes", "Bytes of the runtime's "+kind+" records.", used)
		gauge(kind+"_sys_bytes", "Bytes mapped for the runtime's "+kind+" records.", used+class("metadata/"+kind+"/free"))
	}
	gauge("buck_hash_sys_bytes", "Bytes mapped for profiling.", class("profiling/buckets"))
	gauge("gc_sys_bytes", "Bytes mapped for the garbage collector.", class("metadata/other"))
	gauge("other_sys_bytes", "Bytes mapped for the rest of the runtime.", class("other"))
	gauge("sys_bytes", "All bytes that the runtime has mapped.", class("total"))
}

// process gives what the system tells of the process. Most of it needs Linux's /proc.
func (p page) process() {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		p.counter("process_cpu_seconds_total", "Processor time used.", time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds())
	}
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		p.gauge("process_max_fds", "The limit on open files.", float64(limit.Cur))
	}
	if syscall.Getrlimit(syscall.RLIMIT_AS, &limit) == nil {
		p.gauge("process_virtual_memory_max_bytes", "The limit on virtual memory.", float64(limit.Cur))
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	if stat, err := self.Stat(); err == nil {
		p.gauge("process_resident_memory_bytes", "Resident memory.", float64(stat.ResidentMemory()))
		p.gauge("process_virtual_memory_bytes", "Virtual memory.", float64(stat.VirtualMemory()))
		if start, err := stat.StartTime(); err == nil {
			p.gauge("process_start_time_seconds", "When the process started, since 1970.", start)
		}
	}
	if files, err := self.FileDescriptorsLen(); err == nil {
		p.gauge("process_open_fds", "Open files.", float64(files))
	}
	if net, err := self.Netstat(); err == nil && net.InOctets != nil && net.OutOctets != nil {
		p.counter("process_network_receive_bytes_total", "IPv4 bytes received in the process's network namespace.", *net.InOctets)
		p.counter("process_network_transmit_bytes_total", "IPv4 bytes sent in the process's network namespace.", *net.OutOctets)
	}
}
