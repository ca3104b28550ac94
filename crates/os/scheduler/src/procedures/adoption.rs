//! Turning the content that a worker or a program offers into counted references.

use tablestack_engine::Adoption;
use tablestack_mail::adopt_body;
use tablestack_protocol::content::{Content, NewContent};
use tablestack_protocol::exchange::{Effects, WorkerMisuse};
use tablestack_protocol::growing::{Additions, Yield};
use tablestack_protocol::limits::{LOG_BYTES, LOG_END_BYTES};
use tablestack_protocol::mail::{Body, Outgoing};
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::{Refusal, ensure};

pub(crate) fn adopt_effects(adoption: &mut Adoption, offer: Effects) -> Result<Effects<Content>, Refusal> {
    let yields = offer.yields.map(|yields| adopt_yields(adoption, *yields)).transpose()?;
    let files = offer.files.into_iter().map(|op| op.convert(|content| adoption.content(content)));
    let files = files.collect::<Result<_, Refusal>>()?;
    let log = offer.log.map(|log| adopt_log(adoption, *log)).transpose()?;
    let adopt_send = |Outgoing { to, body }| Ok(Outgoing { to, body: adopt_body(adoption, body)? });
    let sends = offer.sends.into_iter().map(adopt_send).collect::<Result<_, Refusal>>()?;
    Ok(Effects { files, sends, log, yields, outside: offer.outside, values: offer.values })
}

pub(crate) fn adopt_additions(
    adoption: &mut Adoption,
    offer: Additions,
) -> Result<Additions<Content>, Refusal> {
    let constants = offer.constants.into_iter().map(|(id, body)| Ok((id, adopt_value(adoption, body)?)));
    Ok(Additions { constants: constants.collect::<Result<_, Refusal>>()?, tasks: offer.tasks })
}

fn adopt_yields(adoption: &mut Adoption, offer: Yield) -> Result<Box<Yield<Content>>, Refusal> {
    let value = offer.value.map(|value| adopt_value(adoption, value)).transpose()?;
    let additions = adopt_additions(adoption, offer.additions)?;
    Ok(Box::new(Yield { value, additions }))
}

/// A value is like a message's body, but of any size.
fn adopt_value(adoption: &mut Adoption, offer: Body<NewContent>) -> Result<Body, Refusal> {
    match offer {
        Body::Stored(_) => offer.convert(|content| adoption.content(content)),
        inline => adopt_body(adoption, inline),
    }
}

pub(super) fn adopt_log(adoption: &mut Adoption, offer: Log<NewContent>) -> Result<Box<Log>, Refusal> {
    let mut adopt = |Printed { size, start, end }: Printed<NewContent>| {
        let start = start.map(|start| start.convert(|content| adoption.content(content))).transpose()?;
        let start_bytes = start.as_ref().map_or(0, |start| start.content.size());
        ensure(start_bytes <= LOG_BYTES as u64, WorkerMisuse::LogTooLarge)?;
        ensure(end.len() <= LOG_END_BYTES, WorkerMisuse::LogTooLarge)?;
        Ok::<_, Refusal>(Printed { size, start, end })
    };
    let Log { attempt, exit_code, stdout, stderr } = offer;
    Ok(Box::new(Log { attempt, exit_code, stdout: adopt(stdout)?, stderr: adopt(stderr)? }))
}
