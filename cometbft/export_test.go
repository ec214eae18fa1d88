package cometbft

var (
	StartLarkcast = &startLarkcast
	EncodeVote    = encodeVote
)

const (
	CatchUpService, PeerService, LightService = catchUpService, peerService, lightService
	PositionsFile                             = positionsFile
)
