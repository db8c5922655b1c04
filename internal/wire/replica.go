package wire

// The messages between the executors of one chain. Their kinds are 80 to 99.
var replicaMessages = kinds{}
