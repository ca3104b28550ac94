// Splits numbers into parts, sums each part, and adds up the sums. Part 2 fails at its first attempt.
params.parts = 6
params.sleep = 0
params.mark = "$launchDir/failed".toString()

process split {
    output: path 'part*'
    script: "seq 6000 | split -d -n r/${params.parts} - part"
}

process sum {
    cpus 2
    memory '200 MB'
    time '10m'
    errorStrategy 'retry'
    input: path part
    output: path '*.sum'
    script:
    """
    [ $part != part02 ] || [ -e $params.mark ] || { touch $params.mark; exit 3; }
    sleep ${params.sleep}
    awk '{ s += \$1 } END { print s }' $part > ${part}.sum
    """
}

process gather {
    publishDir '.', mode: 'copy'
    input: path sums
    output: path 'total'
    script: "cat $sums | awk '{ s += \$1 } END { print s }' > total"
}

workflow {
    split | flatten | sum | collect | gather
}
