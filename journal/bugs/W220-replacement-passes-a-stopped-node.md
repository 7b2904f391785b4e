# W220: A lab replaces while its node of 0.4.0 is down

A tester found it. No release has it. Two nodes of three restarted, and forgot which release the third ran. They took a replacement, which the third could not read. So it confirmed a withdrawal that left the replacement searched.

## Fix

A lab of several nodes replaces only once [all have been heard at level 17](../one-entry-replaces.md#typed-marks). The probe is `replacement_passes_a_stopped_node_of_040`.
