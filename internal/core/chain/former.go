package chain

// seekEnd notes where the history of a former producer ends: as far as most peers hold it.
func (c *Chain) seekEnd(l *log, respondents respondents) {
	if !l.former {
		return
	}
	most := c.median(l, respondents)
	if most != nil && c.polled(l, respondents) && most.Through >= l.end {
		l.end, l.endTip = most.Through, most.Tip
	}
}
