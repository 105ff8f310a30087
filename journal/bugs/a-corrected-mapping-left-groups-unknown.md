# A corrected mapping left groups unknown

**Found by** the simulator, in 0.4.0.

**How it showed.** A mapping was dated into the time of a removed bill by mistake, and then corrected. Both groups stayed unknown.

**Cause.** Each change of the mapping added doubts, and nothing recorded which group had the lost amounts.

**Fix.** From version 5 on, the group's partial side records that, and takes the doubts back once the mapping names that group again. An edit that removes another input in between drops the record.

**Test.** `keys::replaced::groups_are_known_again_once_a_mapping_of_lost_amounts_is_corrected`.
