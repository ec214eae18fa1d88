package callback

import (
	"context"
	"fmt"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// header is what a judge sees of a block.
type header struct {
	larkcast.BlockID
	Size        int    `json:"size"`
	Label       string `json:"label,omitempty"`
	BinaryLabel []byte `json:"label_base64,omitempty"`
}

var verdictNames = map[string]larkcast.Verdict{"accept": larkcast.Accept, "reject": larkcast.Reject, "not_yet": larkcast.NotYet}

// JudgeBlocks is [larkcast.Judges.Blocks].
func (a *Application) JudgeBlocks(ctx context.Context, blocks []larkcast.Block) ([]larkcast.Verdict, error) {
	headers := make([]header, len(blocks))
	for i, b := range blocks {
		headers[i] = header{BlockID: b.BlockID, Size: b.Size}
		headers[i].Label, headers[i].BinaryLabel = httpapi.SplitLabel(b.Label)
	}
	return call(ctx, a, "/v1/judge/blocks", map[string][]header{"blocks": headers}, parseVerdicts)
}

// JudgeVotes is [larkcast.Judges.Votes].
func (a *Application) JudgeVotes(ctx context.Context, votes []larkcast.Vote) ([]larkcast.Verdict, error) {
	bare := make([]larkcast.Vote, len(votes))
	for i, v := range votes {
		bare[i] = larkcast.Vote{Voter: v.Voter, Data: v.Data, ID: v.ID}
	}
	return call(ctx, a, "/v1/judge/votes", map[string][]larkcast.Vote{"votes": bare}, parseVerdicts)
}

// TopicJudge returns a [larkcast.TopicConfig.Judge].
func (a *Application) TopicJudge(topic string) func(context.Context, []larkcast.Message) ([]larkcast.Verdict, error) {
	return func(ctx context.Context, messages []larkcast.Message) ([]larkcast.Verdict, error) {
		return call(ctx, a, "/v1/judge/topics/"+topic, map[string][]larkcast.Message{"messages": messages}, parseVerdicts)
	}
}

// parseVerdicts reads names as strings, so that a null is an error and not the zero Verdict, which accepts.
func parseVerdicts(text []byte) ([]larkcast.Verdict, error) {
	var answer struct {
		Verdicts []string `json:"verdicts"`
	}
	if err := strictjson.Unmarshal(text, &answer); err != nil {
		return nil, err
	}
	verdicts := make([]larkcast.Verdict, len(answer.Verdicts))
	for i, name := range answer.Verdicts {
		var known bool
		if verdicts[i], known = verdictNames[name]; !known {
			return nil, fmt.Errorf("%.20q is no verdict: answer accept, reject or not_yet", name)
		}
	}
	return verdicts, nil
}
