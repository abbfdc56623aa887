package search

// Extensions is for comparing with ripgrep's own list.
var Extensions = extensions
