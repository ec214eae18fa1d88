package log

import (
	"slices"

	"github.com/larkcast/larkcast/internal/env"
)

// diskJob is a job that waits for the disk.
type diskJob struct {
	work  env.Work
	since env.Time // its start, or the end of the last one that it was queued behind
}

// StartOnDisk starts a job that writes to the disk.
func (nd *Node) StartOnDisk(job env.Job) {
	started, done := &diskJob{job.Work, nd.Now()}, job.Done
	nd.onDisk = append(nd.onDisk, started)
	job.Done = func() {
		nd.onDisk = slices.DeleteFunc(nd.onDisk, func(j *diskJob) bool { return j == started })
		for _, j := range nd.onDisk {
			if started.work == env.Write && j.work == env.Write {
				j.since = nd.Now()
			}
		}
		done()
	}
	nd.Env.Start(job)
}

// DiskHangs reports whether such a job has taken longer than a block may, while the node was running.
func (nd *Node) DiskHangs() bool {
	return slices.ContainsFunc(nd.onDisk, func(j *diskJob) bool { return nd.Now()-max(j.since, nd.Awake()) > LateAfter })
}
