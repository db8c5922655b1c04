// A leg that fails in its dry run sends no message, and the leg that should get it then refuses the bundle too. So that
// refusal says which chain noticed, and not which is to blame.

export const isMismatch = ({ code }) => code === "message_mismatch";

export const mismatchNote = "Its messages did not fit its legs, as when a leg fails in the dry run and so sends none.";
