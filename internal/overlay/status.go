package overlay

import "github.com/larkcast/larkcast/internal/ident"

// Reach is what a node knows about whether strangers can open a session with it.
type Reach string

// The states of Reach.
const (
	ReachUnknown Reach = "unknown"
	ReachOpen    Reach = "reachable"
	ReachNAT     Reach = "nat"
)

// Status is a snapshot of the overlay for operators.
type Status struct {
	Key       ident.Key `json:"key"`
	Joined    bool      `json:"joined"`
	CutOff    bool      `json:"cut_off"` // it has peers, and none of them answers
	Reach     Reach     `json:"reach"`
	Depth     int       `json:"depth"`
	Sessions  int       `json:"sessions"`
	Contacts  int       `json:"contacts"`
	Neighbors int       `json:"neighbors"`
	Suspects  int       `json:"suspects"`
	Buckets   []int     `json:"buckets"` // contacts in each bucket above the neighbourhood
}
