# The stated limits under caps
