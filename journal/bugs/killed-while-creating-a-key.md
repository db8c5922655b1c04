# A command that was killed left an empty key file

**Found by** a test of deployments, once.

**How it showed.** `keys new` was killed between creating a file and writing it. The empty file blocked its name, and failed
the commands for other keys.

**Cause.** `durable.CreateFile` wrote under the final name.

**Fix.** It writes a draft and links it, which also refuses a name that is taken. A file system without hard links gets
the direct write.

**What lost.** A rename would replace a file that exists.

**Test.** `TestANewFileHasItsNameOnlyOnceItIsWhole`.
