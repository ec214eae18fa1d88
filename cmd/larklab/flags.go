package main

// scenarioFlags vary a scenario. Both labs embed them.
type scenarioFlags struct {
	Nodes    *int     `placeholder:"N" help:"Nodes at the start, in place of the scenario's."`
	Seed     *uint64  `placeholder:"S" help:"Seed, in place of the scenario's."`
	Strategy string   `enum:"striped,classic" default:"striped" help:"How blocks are pushed: striped, or classic (textbook Kadcast)."`
	Set      []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario, such as duration=15s or votes.rate=0. Repeatable."`
}

// outputFlags say where the results of a run go.
type outputFlags struct {
	Out  string `type:"path" placeholder:"DIR" help:"Write the raw record and report.html to this folder."`
	JSON bool   `name:"json" help:"Print the report as one JSON object."`
}
