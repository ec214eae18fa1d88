package cometbft

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"

	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestADatabaseClosesBesideALargeWrite(t *testing.T) {
	t.Parallel()
	ctx, large := nodetest.Context(t), make([]byte, 5<<20)
	for delay := 10 * time.Microsecond; delay < 10*time.Millisecond; delay *= 2 {
		plain, err := dbm.NewGoLevelDB("index", t.TempDir())
		nodetest.Must(t, err)
		db, ended := wrapDatabase(plain), make(chan error, 2)
		b := db.NewBatch()
		nodetest.Must(t, db.Set([]byte("earlier"), nodetest.Random(1<<20)))
		nodetest.Must(t, b.Set([]byte("large"), large))
		go func() { ended <- b.WriteSync() }()
		time.AfterFunc(delay, func() { ended <- db.Close() })
		for range 2 {
			select {
			case <-ended:
			case <-ctx.Done():
				t.Fatalf("a close %v after the write has hung", delay)
			}
		}
	}
}
