package cometbft

var (
	StartLarkcast = &startLarkcast
	EncodeVote    = encodeVote
	Take          = (*Node).take
)

const (
	CatchUpService, PeerService, LightService = catchUpService, peerService, lightService
	PositionsFile                             = positionsFile
)
