# A node that was catching up stopped, as if its key had run elsewhere

**Who found it.** An independent model, reading the boot gate. Seed 9700121 of 0.2.0 fits it.

**Cause.** When the eras change, a node gives up its incarnation and learns its floor again. If they changed back meanwhile, the old floor counted again, and with no incarnation the node took itself for superseded.

**Fix.** A floor that has been given up stays so. It costs nothing.

**Test.** `a_node_whose_eras_change_and_change_back_while_it_catches_up_goes_on`.
