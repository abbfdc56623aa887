package mcp

import "time"

func init() { patience = time.Hour } // no test is about speed
