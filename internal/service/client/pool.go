package client

import (
	"context"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// AddToPool is [larkcast.Node.AddToPool].
func (c *Client) AddToPool(ctx context.Context, transactions ...larkcast.Transaction) error {
	return c.send(ctx, "/v1/pool", httpapi.PoolBatch{Transactions: transactions}, nil)
}
