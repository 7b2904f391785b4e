# W220: A lab replaces while its node of 0.4.0 is down

A tester found it. No release has it. Two nodes of three restarted, and forgot which release the third ran. They took a replacement, which the third could not read. So it confirmed a withdrawal that left the replacement searched.

## Fix

A lab of several nodes replaces only once [all have been heard at level 17](../one-entry-replaces.md#typed-marks). Its probe went with [level 16](../dropping-0-4-0.md), since such a node is now refused.
