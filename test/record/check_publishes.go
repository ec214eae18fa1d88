package main

import (
	"net/http"
	"slices"
)

// lasting are the errors that no sound request may get.
var lasting = []int{http.StatusBadRequest, http.StatusForbidden, http.StatusGone, http.StatusRequestEntityTooLarge, http.StatusInternalServerError}

// sizes returns the size of every body that was sent, by key and hash.
func (r *record) sizes() map[block]int {
	sizes := map[block]int{}
	for _, j := range r.Jobs {
		sizes[block{Key: j.Key, Hash: j.Hash}] = j.Size
	}
	return sizes
}

// onOneDisk reports whether all tries of a job went to one disk of a node with today's release.
func (r *record) onOneDisk(j *job) bool {
	first, last := j.Tries[0], j.Tries[len(j.Tries)-1]
	return !slices.ContainsFunc(j.Tries, func(t try) bool { return t.Node != first.Node }) &&
		!r.suffered(first.Node, diskLost, first.From, last.To)
}

// answers checks that each answer names the request's own block, at a number that was free.
func (v *verdict) answers(r *record) {
	sizes, makers := r.sizes(), map[block]*job{}
	for _, j := range r.Jobs {
		for _, t := range j.Tries {
			if slices.Contains(lasting, t.Status) {
				v.breach("refused", "node %d answered a sound publish with %d %s at %v", t.Node, t.Status, t.Code, t.To)
			}
			if t.Status != http.StatusOK && t.Named.Seq == 0 {
				continue
			}
			if t.Named.Key != j.Key || t.Named.Hash != j.Hash || t.Asked > 0 && t.Named.Seq != t.Asked {
				v.breach("wrong_block", "node %d named %v at %v, for %v", t.Node, t.Named, t.To, block{j.Key, t.Asked, j.Hash})
			}
			for _, hash := range t.Siblings {
				if hash == j.Hash || sizes[block{Key: j.Key, Hash: hash}] == 0 {
					v.breach("wrong_block", "node %d named the false sibling %.8s of %v", t.Node, hash, t.Named)
				}
			}
			if !r.onOneDisk(j) {
				continue
			}
			// With a number, a reused body rightly names the earlier block. On another node it may make the same one again.
			if maker := makers[t.Named]; maker == nil {
				makers[t.Named] = j
			} else if maker != j && t.Asked == 0 && maker.Tries[0].Node == t.Node && !r.suffered(t.Node, diskLost, maker.Tries[0].From, t.To) {
				v.breach("swallowed", "node %d named %v at %v, which another request made", t.Node, t.Named, t.To)
			}
			head := r.headsBefore(t.Node, j.Tries[0].From, t.To)[j.Key]
			if j.Style != replacement && (!j.Reused || t.Asked == 0) && t.Named.Seq <= head {
				v.breach("number_reused", "node %d named %v at %v, after it had shown the head %d", t.Node, t.Named, t.To, head)
			}
		}
	}
}

// copies checks that enough other nodes can have held each block when it was confirmed.
func (v *verdict) copies(r *record) {
	for _, c := range r.confirmations() {
		v.counts["confirmed"]++
		if c.job.Size > maxBlockBytes/2 {
			v.counts["confirmed, wide"]++
		}
		if c.job.Style == replacement {
			v.counts["replaced"]++
		}
		if c.Surveyed > 0 {
			v.counts["surveyed"]++
		}
		since := c.began()
		if c.job.Reused {
			since = 0
		}
		var holders []int
		for n := range nodeCount {
			lacks := slices.Contains(c.Lackers, n) && !r.suffered(n, diskLost, since, c.Surveyed)
			unreached := !slices.ContainsFunc(c.job.Tries, func(t try) bool { return !r.parted(t.Node, n, since, c.To) })
			if n != c.Node && !lacks && !unreached {
				holders = append(holders, n)
			}
		}
		if len(holders) < confirmations {
			v.breach("few_copies", "node %d confirmed %v at %v, which only %v can have held", c.Node, c.Named, c.To, holders)
		}
		listed := slices.DeleteFunc(holders, func(n int) bool { return !slices.Contains(r.Trusted, n) })
		if r.Trusted != nil && len(listed) < confirmations {
			v.breach("few_trusted", "node %d confirmed %v at %v, which of the trusted nodes only %v can have held", c.Node, c.Named, c.To, listed)
		}
	}
}

// retries checks that bytes have no more numbers than jobs sent them.
func (v *verdict) retries(r *record) {
	numbers, hashes := map[string]map[uint64]bool{}, map[block]map[string]bool{}
	add := func(b block) {
		if number := (block{Key: b.Key, Seq: b.Seq}); b.Seq > 0 {
			put(numbers, b.Hash, b.Seq)
			put(hashes, number, b.Hash)
		}
	}
	allowed := map[string]int{}
	for _, j := range r.Jobs {
		if len(j.Tries) > 0 && r.onOneDisk(j) {
			allowed[j.Hash]++
		} else {
			allowed[j.Hash] += max(1, len(j.Tries))
		}
		for _, t := range j.Tries {
			add(t.Named)
		}
	}
	for _, a := range r.Reads {
		for b := range a.taken() {
			add(b)
		}
	}
	for hash, seqs := range numbers {
		if most, sent := allowed[hash]; sent && len(seqs) > most {
			v.breach("retry_duplicated", "the bytes %.8s have the numbers %v", hash, seqs)
		}
	}
	for _, versions := range hashes {
		if len(versions) > 1 {
			v.counts["forked numbers"]++
		}
	}
}

// put adds a value to the set of a key.
func put[K, V comparable](sets map[K]map[V]bool, key K, value V) {
	if sets[key] == nil {
		sets[key] = map[V]bool{}
	}
	sets[key][value] = true
}
