package wire

// The messages between sequencers. Their kinds are 60 to 79.
var consensusMessages = kinds{}
