# GA7: The probe of a starved gateway can hardly show a misdated request

It is open. The tester of the fixes at the system's limits found it, in reading the changed probe of [LI4](LI4-starved-gateway-misdates-requests.md).

## How it shows

`starved_gateway_misdates_requests` asks only that no answer is late. Its gateway now stops waiting about 200 ms before the deadline, which hides a date that is 80 ms late.

## Cause

The margin follows the gateway's lag. `a_pause_of_a_few_dozen_milliseconds_counts_too` still checks the date, but not in a real gateway.

## Proposed fix

Pause the gateway once for each request and less than three times in 3 s, so that the margin stays the usual one.

## Tests

There is none: it is a gap in the tests themselves.
