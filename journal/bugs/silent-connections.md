# Silent connections used up a full gateway's files

**Problem.** A gateway keeps a sixteenth of its files for handshakes and striped links. But its port for peers took 4,096 unproven connections
whatever the limit was, and its admin address took any number.

| a full gateway with 4,096 files, while two of four storage nodes restart | files open | `/readyz` | payments that committed, of 900 |
|---|---|---|---|
| nothing more | 3,766 | answers | 900 |
| 2,000 silent connections to its port for peers | 4,096 | fails | 350 |
| the same to its admin address | 4,096 | fails | 900, and 557 with 500 files |

**Change.** `socket.Lobby` closes the oldest of such connections, for both ports. The room for strangers now follows the limit on files.

The transport used to end a handshake once 4,096 later connections had come, even if those had long become links. With less room, that would cut
honest handshakes in a crowded start. So the lobby counts only those that still wait.

**Considered, and not measured.** `netutil.LimitListener` on the admin address bounds the files too, but silent connections would then keep health checks out.
