package chain

// SetCrowded lowers the size from which the table of claims is crowded, so that a test can reach it quickly.
func (c *Chain) SetCrowded(claims int) { c.heads.SetCrowded(claims) }

// RememberRejections sets how many rejections all producers share.
func (c *Chain) RememberRejections(size int) { c.wants.RememberRejections(size) }
