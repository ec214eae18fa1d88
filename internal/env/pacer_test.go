package env

import (
	"testing"
	"time"
)

func TestAPacerQueuesWorkAndCreditsOnlyTheIdleTimeThatItIsGiven(t *testing.T) {
	const now = time.Minute
	var p Pacer
	want := func(what string, wait time.Duration) {
		t.Helper()
		if got := p.Wait(now); got != wait {
			t.Errorf("%s: a wait of %v, want %v", what, got, wait)
		}
	}
	want("idle", 0)
	p.Book(now-3*time.Second, 2*time.Second)
	want("within the credit", 0)
	p.Book(now-3*time.Second, 2*time.Second)
	want("beyond the credit", time.Second)
	p.Book(now, 4*time.Second)
	want("behind other work", 5*time.Second)
	p.Limit(now + time.Hour)
	want("under the limit", 5*time.Second)
	p.Limit(now + 2*time.Second)
	want("over the limit", 2*time.Second)
}
