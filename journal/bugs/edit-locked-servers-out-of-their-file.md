# An edit locked the servers out of the cluster file

**Found by** a model-run test of the servers and their tools, in `EditLocksServersOutOfClusterFile`. It broke N7.

**How it showed.** Root ran `rebuild-coordinator` with the umask 027. The servers, which run as their own user, could no longer read the file, and did not start.

**Cause.** An edit writes a new file and renames it, and the new one had the command's owner and umask. The ticket had the same fault.

**Fix.** Both get the cluster file's owner, group and mode before the rename. Writing in place would keep those too, but a crash could leave half a file.

**Cost.** Only root may give a file away. Another user's edit of a file that is not theirs is refused, unless everybody may read it.

**Test.** `BeginningTest.whoeverCouldReadTheClusterFileCanReadItAndItsTicketAfterARebuild`.

**The first fix dropped an access control list,** which locked the servers out of a file of mode 600, and it refused an owner for a group that had no access. A model-run test of the fix found both (`EditDropsAclOfClusterFile`, which is their test).
The new file now starts as a copy of the old one, and its group counts only if that may read it.
