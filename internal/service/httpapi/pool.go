package httpapi

import (
	"net/http"

	"github.com/larkcast/larkcast"
)

// PoolBatch is a request to add to the node's pool.
type PoolBatch struct {
	Transactions []larkcast.Transaction `json:"transactions"`
}

func (a api) addToPool(w http.ResponseWriter, r *http.Request) error {
	var batch PoolBatch
	if err := readBatch(r, "batch of transactions", &batch); err != nil {
		return err
	} else if len(batch.Transactions) == 0 {
		return invalid(`the batch holds no transactions: send {"transactions": [{"data": "BASE64"}, ...]}`)
	}
	return noContent(w, a.node.AddToPool(batch.Transactions...))
}
